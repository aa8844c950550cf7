// Added for a program whose slow tasks have their own views of buttons: see emit/task_views.hpp.

// A view is one line of st::Button, up to the first that is 0. This exchanges the value in each
// with that of its bit in the image. So the first call shows the view to a task, and the second
// puts the bits back, and leaves in the view what the task has made of them.
static APART void swap_view(u8* m, u8* k, u32 view) {
  for (u32 at = view; at < view + LINE && AT(u32, at) != 0; at += 4) {
    const u32 button = AT(u32, at), bit = button & 0x1FFFFFF;
    const u32 differs = (m[bit / 8] >> bit % 8 ^ button >> 25) & 1;
    m[bit / 8] ^= differs << bit % 8;
    AT(u32, at) = button ^ differs << 25;
  }
  if (VIEWS_MARK) k[view / LINE] = 1;
}

// The test is that of Presses::any_in.
#define SWAP_VIEW(number) \
  if (UNLIKELY(m[10] | m[11])) swap_view(m, k, VIEWS_AT + ((number)-1) * LINE)
