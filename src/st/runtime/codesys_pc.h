// Corners in which CODESYS on a PC differs from the standard. See check/codesys_corners.cpp.

// The second operand wins if either is not a number, or if they are equal.
#define PC_MIN(T, a, b)     \
  ({                        \
    T a_ = (a), b_ = (b);   \
    (T)(a_ < b_ ? a_ : b_); \
  })
#define PC_MAX(T, a, b)     \
  ({                        \
    T a_ = (a), b_ = (b);   \
    (T)(a_ > b_ ? a_ : b_); \
  })

// By way of a DINT, whose lowest value stands for all that it cannot hold.
#define PC_TRUNC(T, a)                                        \
  ({                                                          \
    f64 w_ = (a);                                             \
    (T)(__builtin_fabs(w_) < 0x1p31 ? (i32)w_ : LOWEST(i32)); \
  })

// Only the plain beginning of a number can be a base. A STRING ends at its first wrong character,
// and a WSTRING that has one gives 0.
static inline u64 pc_text_integer(text from, int is_signed) {
  from = slice(from, 0, 255);
  int at = 0;
  while (at < from.length && character(from, at) <= ' ') ++at;
  const int first = at;
  const u32 sign = at < from.length ? character(from, at) : 0;
  at += sign == '-' || sign == '+';
  u64 value = 0;
  for (u32 base = 10; at < from.length; ++at) {
    const u32 code = character(from, at);
    const u32 digit = code - '0' < 10         ? code - '0'
                      : (code | 32) - 'a' < 6 ? (code | 32) - 'a' + 10
                                              : 16;
    if (code == '#' && (at - first == 1 ? value == 2 || value == 8 : at - first == 2 && value == 16)) {
      base = value;
      value = 0;
    } else if (digit < base) {
      value = value * base + digit;
    } else if (code != '_') {
      if (from.width == 2) return 0;
      break;
    }
  }
  return sign != '-' ? value : is_signed ? -value : 0;
}

static inline text pc_long_time_text(text room, u64 rest) {
  static const u64 lengths[] = {DAY, 3600 * SECOND, 60 * SECOND, SECOND, MILLISECOND, 1000, 1};
  static const char units[][3] = {"d", "h", "m", "s", "ms", "us", "ns"};
  __builtin_memcpy(room.start, "LTIME#", 6);
  int length = 6;
  for (int at = 0; at < 7; rest %= lengths[at++]) {
    if (rest < lengths[at] && (at < 6 || length > 6)) continue;
    u8 digits[20];
    const text parts[] = {integer_text(view(digits, sizeof digits, 1), rest / lengths[at], 0),
                          read_text(units[at], 2, 1)};
    length += join(slice(room, length, room.length), parts, 2).length;
  }
  return slice(room, 0, length);
}

// A STRING gets the low byte of each character.
static inline text pc_low_bytes(text room, text from) {
  int length = 0;
  for (; length < room.length && length < from.length && (u8)character(from, length) != 0; ++length)
    room.start[length] = character(from, length);
  return slice(room, 0, length);
}

// The first half of a pair that lacks its second ends the text.
static inline text pc_to_utf8(text room, text from) {
  int length = 0;
  for (int at = 0; at < from.length; ++at) {
    u32 code = character(from, at);
    if (code >> 10 == 0x36) {
      if (++at == from.length || character(from, at) >> 10 != 0x37) break;
      code = 0x10000 + ((code & 0x3FF) << 10 | (character(from, at) & 0x3FF));
    }
    const int further = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000);
    for (int left = further; left >= 0 && length < room.length; --left) {
      const u32 bits = code >> 6 * left;
      room.start[length++] = left < further ? 0x80 | (bits & 0x3F)
                             : further > 0  ? 0xFF80 >> further | bits
                                            : bits;
    }
  }
  return slice(room, 0, length);
}

// A byte that begins no whole character is one of its own.
static inline text pc_from_utf8(text room, text from) {
  int length = 0;
  for (int at = 0; at < from.length && length < room.length; ++at) {
    u32 code = from.start[at];
    const int further = (code >= 0xC2) + (code >= 0xE0) + (code >= 0xF0);
    u32 whole = code & 0x3F >> further;
    int found = 0;
    while (found < further && at + found + 1 < from.length && from.start[at + found + 1] >> 6 == 2)
      whole = whole << 6 | (from.start[at + ++found] & 0x3F);
    if (found == further && whole >= 0x80 && whole <= 0x10FFFF) {
      code = whole;
      at += further;
    }
    if (code > 0xFFFF) {
      set_character(room, length++, 0xD800 | (code - 0x10000) >> 10);
      code = 0xDC00 | (code & 0x3FF);
    }
    if (length < room.length) set_character(room, length++, code);
  }
  return slice(room, 0, length);
}

#define PC_TEXT_INTEGER(T, a) ((T)pc_text_integer(a, IS_SIGNED(T)))
#define PC_LONG_TIME_TEXT(T, room, a) pc_long_time_text(room, a)
#define PC_LOW_BYTES(T, room, a) pc_low_bytes(room, a)
#define PC_TO_UTF8(T, room, a) pc_to_utf8(room, a)
#define PC_FROM_UTF8(T, room, a) pc_from_utf8(room, a)
