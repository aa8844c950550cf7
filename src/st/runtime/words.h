// Added only for a program that reads a time, a real or a truth value from a string, since the C of
// the others must stay as it was released.

static inline int ends_word(u32 code) {
  return code <= ' ' || code == ',' || code == ';';
}

// Without the blanks before it, and without what follows it.
static inline text first_word(text from) {
  int first = 0;
  while (first < from.length && character(from, first) <= ' ') ++first;
  int end = first;
  while (end < from.length && !ends_word(character(from, end))) ++end;
  return view(from.start + first * from.width, end - first, from.width);
}

// The same, but a duration goes on while the next word begins with a digit: T#1m 30s. A blank
// within a number makes it no duration: T#1 5s.
static inline text duration_words(text room, text from) {
  int length = 0;
  int at = 0;
  do {
    if (length > 0) {
      const u32 letter = character(room, length - 1) | 0x20;
      if (letter < 'a' || letter > 'z') return view(room.start, 0, room.width);
    }
    while (at < from.length && character(from, at) <= ' ') ++at;
    for (; at < from.length && !ends_word(character(from, at)); ++at) {
      if (length < room.length) set_character(room, length++, character(from, at));
    }
    while (at < from.length && (character(from, at) == ' ' || character(from, at) == '\t')) ++at;
  } while (at < from.length && character(from, at) >= '0' && character(from, at) <= '9');
  return view(room.start, length, room.width);
}

// Without the underscores that follow a digit, as in 1_000.5.
static inline text joined_digits(text room, text from) {
  int length = 0;
  for (int at = 0; at < from.length && length < room.length; ++at) {
    const u32 code = character(from, at);
    if (code != '_' || at == 0 || character(from, at - 1) - '0' >= 10)
      set_character(room, length++, code);
  }
  return view(room.start, length, room.width);
}

#define JOINED_DIGITS(T, room, a) joined_digits(room, a)
#define FIRST_WORD(T, a) first_word(a)
#define DURATION_WORDS(T, room, a) duration_words(room, a)
