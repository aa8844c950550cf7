// Added only for a program that reads a time or a truth value from a string, since the C of the
// others must stay as it was released.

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

#define FIRST_WORD(T, a) first_word(a)
