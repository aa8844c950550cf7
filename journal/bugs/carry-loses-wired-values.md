# Deploys, restarts and restores lost values at the addresses of wired members

Found by a model tester of the operator's tools, around [an earlier fix](wired-member-overwrites-retained.md). None drew a warning.

| Script | How it showed | Cause |
|---|---|---|
| `shifted_map_swaps_retained`, `new_member_inherits_neighbours_value` | After the map shifted, a variable or a new member had its neighbour's value | The variable that stands for a wire's address was carried by its name, `%MW4` |
| `second_member_wipes_retained_member`, `write_while_stopped_lost_at_restart`, `deploy_before_first_scan_wipes_initial`, `backup_before_scan_restores_zero`, `forced_member_restarts_unforced` | A confirmed, initial or forced value was gone | Until a scan, a member could be older than its address, and was copied over it |
| `moved_reader_overwrites_plain_variable` | A block that only reads overwrote the word that it was moved to | A member yielded only to retained variables |
| `grown_array_wipes_retained_member` | A retained member became 0 | It yielded to new elements, which carry nothing |
| `window_overwrites_moved_retained` | A retained word became 0 as it moved within an array. No wires, and 0.4.0 has it too | The later declaration won |
| `members_under_retained_array_shift` | Retained members lost their values to a retained array | Two retained values met, and nothing said so |

- **Fix.** Between scans, a member's value is at its address. A carry reads it from the old address, gives it to the new one, and last of all refreshes every member (`CarriedWires`).
  A wire's own variable is not carried. Where two values meet, [a fixed order](../../docs/language.md#open-addresses) decides, and a retained member that meets another retained value needs consent.
  A write reaches every member at its address, and in a restore a variable's line wins over a member's.
- **What failed.** We first knew a wire's variable by its name alone, but an address that code names has that name too. Generated deploys, checked against a model of the bytes, led to that.
  It also showed that a deploy carried neither of those two namesakes, which is mended.
- **Test.** `WiredMember.*` and `Identity.ARetainedVariableKeepsItsValueWhenItMovesWithinAnArray`.
- **Cost.** A member whose instance is renamed starts at its initial value, where 0.4.0 let it keep what its address held. Layouts list `wires` in place of `twins`, which no release had.
