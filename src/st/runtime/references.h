// Added only for a program with references, interfaces or code that sets it up, since the C of
// the others must stay as it was released.

// The variables of calls that a reference may lead to lie from SCRATCH to LOANS_END. A byte for
// each of their lines follows, which is set for as long as that call lasts.
#define LOAN_FLAG(offset) m[LOANS_END + ((offset)-SCRATCH) / LINE]
#define IS_BOUND(offset) \
  ((offset) >= LINE && ((offset) < SCRATCH || ((offset) < LOANS_END && LOAN_FLAG(offset) != 0)))

#define STARTING(T) UNLIKELY(m[START_FLAG] != 0)

// While it sets the program up, the host's services are the first part of this. It is told which
// instance is being set up, if any, and of each write: see image/set_up.cpp.
struct watcher {
  struct vplc_services services;
  void (*sets_up)(const struct watcher*, u32 offset, u32 size);
  void (*wrote)(const struct watcher*, u32 offset, u32 size);
};
#define TELL(what, place, size)                                    \
  if (STARTING(u8)) {                                              \
    const struct watcher* w_ = (const struct watcher*)c->services; \
    w_->what(w_, OFFSET_OF(place), size);                          \
  }
