// Strings in compiled programs. A variable holds characters up to a zero, or up to its length.
// A position or length that reaches outside a string is cut back to it.

typedef struct {
  u8* start;
  int length;
  int width;  // Bytes in a character.
} text;

INLINE text view(const void* start, int length, int width) {
  return (text){(u8*)start, length, width};
}

INLINE u32 character(text from, int index) {
  return from.width == 1 ? from.start[index] : ((u16*)from.start)[index];
}

INLINE void set_character(text to, int index, u32 code) {
  if (to.width == 1) {
    to.start[index] = code;
  } else {
    ((u16*)to.start)[index] = code;
  }
}

INLINE text read_text(const void* start, int room, int width) {
  text result = view(start, 0, width);
  if (character(result, 0) == 0) return result;
  if (width == 1) return view(start, __builtin_strnlen(start, room), 1);
  while (result.length < room && character(result, result.length) != 0) ++result.length;
  return result;
}

INLINE void write_text(void* start, int room, text from) {
  const int length = MIN(int, room, from.length);
  __builtin_memmove(start, from.start, length * from.width);
  set_character(view(start, room, from.width), length, 0);
}

// The characters from `first` up to but not including `end`, counted from 0.
INLINE text slice(text from, i64 first, i64 end) {
  first = MIN(i64, MAX(i64, first, 0), from.length);
  end = MIN(i64, MAX(i64, end, first), from.length);
  return view(from.start + first * from.width, end - first, from.width);
}

INLINE text join(text room, const text* parts, int count) {
  int length = 0;
#pragma GCC unroll 8
  for (int at = 0; at < count; ++at) {
    const int taken = MIN(int, parts[at].length, room.length - length);
    __builtin_memcpy(room.start + length * room.width, parts[at].start, taken * room.width);
    length += taken;
  }
  return view(room.start, length, room.width);
}

static inline text splice(text room, text whole, text insert, i64 first, i64 removed) {
  const text parts[] = {slice(whole, 0, first), insert,
                        slice(whole, first + MAX(i64, removed, 0), whole.length)};
  return join(room, parts, 3);
}

static inline int find(text whole, text wanted) {
  if (wanted.length == 0) return 0;
  for (int at = 0; at + wanted.length <= whole.length; ++at) {
    if (character(whole, at) == character(wanted, 0) &&
        __builtin_memcmp(whole.start + at * whole.width, wanted.start,
                         wanted.length * wanted.width) == 0) {
      return at + 1;
    }
  }
  return 0;
}

INLINE int order(text left, text right) {
  for (int at = 0; at < left.length && at < right.length; ++at) {
    const int difference = character(left, at) - character(right, at);
    if (difference != 0) return difference;
  }
  return left.length - right.length;
}

// Keeps sums of positions and lengths from overflowing.
#define COUNT(n) ((i64)MAX(i128, MIN(i128, n, 1 << 30), -(1 << 30)))
#define LEN(T, a) ((T)(a).length)
#define FIND(T, a, b) ((T)find(a, b))
#define LEFT(T, a, n) slice(a, 0, COUNT(n))
#define RIGHT(T, a, n)                          \
  ({                                            \
    text s_ = (a);                              \
    slice(s_, s_.length - COUNT(n), s_.length); \
  })
#define MID(T, a, n, p)          \
  ({                             \
    i64 p_ = COUNT(p) - 1;       \
    slice(a, p_, p_ + COUNT(n)); \
  })
#define CONCAT(T, room, ...)                          \
  ({                                                  \
    const text parts_[] = {__VA_ARGS__};              \
    join(room, parts_, sizeof parts_ / sizeof(text)); \
  })
#define INSERT(T, room, a, b, p) splice(room, a, b, COUNT(p), 0)
#define DELETE(T, room, a, n, p) splice(room, a, view("", 0, 1), COUNT(p) - 1, COUNT(n))
#define REPLACE(T, room, a, b, n, p) splice(room, a, b, COUNT(p) - 1, COUNT(n))
#define TEXT_ORDER(T, a, b) order(a, b)
#define TEXT_MIN(T, a, b)        \
  ({                             \
    text x_ = (a), y_ = (b);     \
    order(y_, x_) < 0 ? y_ : x_; \
  })
#define TEXT_MAX(T, a, b)        \
  ({                             \
    text x_ = (a), y_ = (b);     \
    order(y_, x_) > 0 ? y_ : x_; \
  })

// Conversions.

// Between STRING and WSTRING, a byte is a character of Latin-1.
static inline text recode(text room, text from) {
  room.length = MIN(int, room.length, from.length);
  for (int at = 0; at < room.length; ++at) {
    const u32 code = character(from, at);
    set_character(room, at, room.width == 1 && code > 255 ? '?' : code);
  }
  return room;
}

static inline text integer_text(text room, u64 magnitude, int negative) {
  u8* const end = room.start + room.length;
  u8* start = end;
  if (negative) magnitude = -magnitude;
  do {
    *--start = '0' + magnitude % 10;
  } while ((magnitude /= 10) != 0);
  if (negative) *--start = '-';
  return view(start, end - start, 1);
}

// Blanks, a sign, perhaps a base such as 16#, and digits. It stops at anything else.
static inline u64 text_integer(text from) {
  int at = 0;
  while (at < from.length && from.start[at] == ' ') ++at;
  const int negative = at < from.length && from.start[at] == '-';
  if (negative || (at < from.length && from.start[at] == '+')) ++at;
  u64 value = 0;
  for (u32 base = 10; at < from.length; ++at) {
    const u32 code = from.start[at];
    const u32 digit = code - '0' < 10      ? code - '0'
                      : (code | 32) >= 'a' ? (code | 32) - 'a' + 10
                                           : 16;
    if (code == '#' && (value == 2 || value == 8 || value == 16)) {
      base = value;
      value = 0;
    } else if (digit < base) {
      value = value * base + digit;
    } else if (code != '_') {
      break;
    }
  }
  return negative ? -value : value;
}

static inline int text_bool(text from) {
  return (from.length == 4 && (*(u32*)from.start | 0x20202020) == *(u32*)"true") ||
         text_integer(from) != 0;
}

#define RECODE(T, room, a) recode(room, a)
#define CHARACTER_TEXT(T, room, a) \
  ({                               \
    text r_ = (room);              \
    u32 c_ = (a);                  \
    set_character(r_, 0, c_);      \
    slice(r_, 0, c_ != 0);         \
  })
#define FIRST_CHARACTER(T, a)                  \
  ({                                           \
    text s_ = (a);                             \
    (T)(s_.length > 0 ? character(s_, 0) : 0); \
  })
#define BOOL_TEXT(T, room, a) ((a) ? view("TRUE", 4, 1) : view("FALSE", 5, 1))
#define INTEGER_TEXT(T, room, a)    \
  ({                                \
    __auto_type v_ = (a);           \
    integer_text(room, v_, v_ < 0); \
  })
#define REAL_TEXT(T, room, a)                                                        \
  ({                                                                                 \
    text r_ = (room);                                                                \
    __auto_type v_ = (a);                                                            \
    view(r_.start, c->services->write_real((char*)r_.start, v_, sizeof v_ == 4), 1); \
  })
#define TIME_TEXT(T, room, a, kind, long_form)                                       \
  ({                                                                                 \
    text r_ = (room);                                                                \
    view(r_.start, c->services->write_time((char*)r_.start, a, kind, long_form), 1); \
  })
#define TEXT_BOOL(T, a) ((T)text_bool(a))
#define TEXT_INTEGER(T, a) ((T)text_integer(a))
#define TEXT_REAL(T, a)                                                     \
  ({                                                                        \
    text s_ = (a);                                                          \
    (T) c->services->read_real((char*)s_.start, s_.length, sizeof(T) == 4); \
  })
#define TEXT_TIME(T, a, kind)                                     \
  ({                                                              \
    text s_ = (a);                                                \
    (T) c->services->read_time((char*)s_.start, s_.length, kind); \
  })
