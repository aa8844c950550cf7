// Added only for a program that reaches the address of a wired member by another name: see
// ImagePlan::shared. Each list of wires is in that order.

typedef struct {
  u32 member;
  u32 address;
  u32 size;
  u8 bit;  // The mask of a bit's address, or 0.
  u32 reach;  // The greatest end of this address and the earlier ones.
} wire;

static inline const wire* first_wire(const wire* wires, u32 count, u32 offset) {
  u32 low = 0;
  while (low < count) {
    const u32 middle = (low + count) / 2;
    if (wires[middle].reach > offset) {
      count = middle;
    } else {
      low = middle + 1;
    }
  }
  return wires + low;
}

// Gives the addresses from `first` up to `end` what their members hold. `k` may be null.
static void from_members(u8* m, u8* k, const wire* wires, u32 count, u32 first, u32 end) {
  for (const wire* each = first_wire(wires, count, first); each != wires + count && each->address < end; ++each) {
    const u32 last = each->address + each->size < end ? each->address + each->size : end;
    for (u32 at = each->address > first ? each->address : first; at < last; ++at) {
      const u8 value = m[each->member + (at - each->address)];
      m[at] = each->bit == 0 ? value : value != 0 ? m[at] | each->bit : m[at] & ~each->bit;
      if (k != 0) k[at / LINE] = 1;
    }
  }
}

// The other way.
static void to_members(u8* m, u8* k, const wire* wires, u32 count, u32 first, u32 end) {
  for (const wire* each = first_wire(wires, count, first); each != wires + count && each->address < end; ++each) {
    const u32 last = each->address + each->size < end ? each->address + each->size : end;
    for (u32 at = each->address > first ? each->address : first; at < last; ++at) {
      const u32 own = each->member + (at - each->address);
      m[own] = each->bit == 0 ? m[at] : (m[at] & each->bit) != 0;
      if (k != 0) k[own / LINE] = 1;
    }
  }
}
