// Follows maths.h, from the rules of 0.9 on.

// gcc takes the result of llrint to have the sign of its operand, also where there is no answer. It
// would then drop the test that catches that case, so it must not know where the result came from.
#undef ROUND
#define ROUND(T, a)                                                                   \
  ({                                                                                  \
    __auto_type r_ = (a);                                                             \
    i64 n_ = sizeof r_ == 4 ? __builtin_llrintf(r_) : __builtin_llrint(r_);           \
    __asm__("" : "+r"(n_));                                                           \
    UNLIKELY(sizeof(T) < 8 ? n_ != (T)n_ : n_ >> 62 != (IS_SIGNED(T) ? n_ >> 63 : 0)) \
    ? (T)saturate(r_, LOWEST(T), HIGHEST(T)) : (T)n_;                                 \
  })
