// Follows slices.h, for a program with a copy as in st/run_copy.hpp.

enum { COPY_UNUSABLE, COPY_USABLE, COPY_BARRED };

typedef struct {
  u32 at;
  u32 size;
} stretch;

// A stretch of size 0 ends each list.
typedef struct {
  u32 mark;
  const stretch* kept;
  const stretch* shared;
} run_copy;

INLINE u64 digest_with(u64 digest, u64 word) {
  digest = (digest ^ word) * 0x9E3779B97F4A7C15ULL;
  return digest ^ digest >> 32;
}

// Four chains keep the multiplier busy.
static u64 digest_of(const u8* m, const stretch* part) {
  u64 a = 0, b = 0, c = 0, d = 0;
  for (; part->size != 0; ++part) {
    u32 at = part->at;
    const u32 end = at + part->size;
    for (; end - at >= 32; at += 32) {
      a = digest_with(a, AT(u64, at));
      b = digest_with(b, AT(u64, at + 8));
      c = digest_with(c, AT(u64, at + 16));
      d = digest_with(d, AT(u64, at + 24));
    }
    for (; end - at >= 8; at += 8) a = digest_with(a, AT(u64, at));
    for (; at < end; ++at) b = digest_with(b, m[at]);
  }
  return digest_with(digest_with(digest_with(digest_with(0, a), b), c), d);
}

static void set_copy_mark(u8* m, u8* k, const run_copy* copy, u8 mark) {
  if (SLICES_MARK && m[copy->mark] != mark) k[copy->mark / LINE] = 1;
  m[copy->mark] = mark;
}

// These two go around a task's turn. The first gives what the second needs.
static u64 begin_copy(u8* m, u8* k, const task_plan* plan, const run_copy* copy, int is_due) {
  const task_record* const run = (task_record*)(m + plan->record);
  if (!(RUN_FLAGS & MID_RUN) || run->slices == 0) {
    const int keeps = (is_due || run->is_owed) && m[copy->mark] != COPY_BARRED;
    set_copy_mark(m, k, copy, keeps);
    u32 to = copy->mark + 1;
    for (const stretch* part = copy->kept; keeps && part->size != 0; to += part++->size) {
      __builtin_memcpy(m + to, m + part->at, part->size);
      if (SLICES_MARK) mark(k, to, part->size);
    }
  }
  return m[copy->mark] == COPY_USABLE ? digest_of(m, copy->shared) : 0;
}

// Once a run has changed something that other tasks use, they may have acted on that.
static void end_copy(u8* m, u8* k, const task_plan* plan, const run_copy* copy, u64 digest) {
  const task_record* const run = (task_record*)(m + plan->record);
  set_copy_mark(m, k, copy,
                m[copy->mark] == COPY_USABLE && run->slices != 0 && digest_of(m, copy->shared) == digest);
}
