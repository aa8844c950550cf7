// Follows slices.h, from the rules of 0.9 on.

// A stretch between Logix's UID and UIE has a whole budget of steps, wherever in a slice it begins.
// A step has up to 256 operations.
#undef IS_SPENT
#define IS_SPENT UNLIKELY(SLICE->work < 0 && (!IS_HELD || SLICE->work < -256LL * STEP_BUDGET))

// A host may hold an event task back, but only until its next event, so that each gets its run.
static u64 take_event(ENVIRONMENT, const task_plan* plan, int is_due) {
  task_record* const run = (task_record*)(m + plan->record);
  const int is_under_way = (RUN_FLAGS & MID_RUN) && run->slices != 0;
  if (!is_due || !run->is_owed || is_under_way) return take_turn(c, m, k, plan, is_due);
  const u8 wind_down = RUN_FLAGS & WIND_DOWN;
  RUN_FLAGS &= ~WIND_DOWN;
  const u64 outcome = take_turn(c, m, k, plan, is_due);
  RUN_FLAGS |= wind_down;
  run->is_owed = 1;
  return outcome;
}
