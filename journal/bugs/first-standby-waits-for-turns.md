# Controllers with no standby waited many seconds for one

- **Ids.** storm 1, storm 5
- **State.** Fixed.
- **Found by** a model tester. No release has it.
- **How it showed.** On an idle network, 60 controllers of 60 KB with one standby were degraded for up to 9.9 s after a death or a stall, where 0.8.0 took 0.3 s. A second death 3 s later stopped six. Beside one lossy cable, small controllers stayed degraded for over 20 s, also some that should have had two standbys.
- **Causes, traced.** A first standby waited for [the same turns](../crowding.md#repairs-take-turns) as a second, and each turn lasted as long as its paced fill. In a crowded lane the ration of questions went to whoever asked first. Searches ask at one moment and in a fixed order, so some controllers never sent a survey.
- **Fix.** Controllers with no standby have their own account of turns and questions, and what they spend holds the others back too. While the lane is not crowded, their turns are a fifth shorter and their fills are not paced. A lane stays crowded while one of them waits. Without that rule, large states on a narrow network tripped again when the ration ended.
- **Result.** The two cases now take about 1 s each.
- **Cost.** After a death, 60 controllers of 60 KB on three real hosts are degraded for up to 1.3 s, where 0.8.0 took 0.3 s on four. The first fix had much shorter turns, but with those a death tripped small controllers on cables that pass three times the calm packets, and the plant must bear that.

  | Periods in which a seat earns a short turn | Until 80 large controllers are protected | Trips in four deaths at three times the calm packets |
  |--:|---|--:|
  | 0 | Under 0.7 s | 29 |
  | 6, as at first | Under 0.7 s | 58, but 5 at four times and none at five |
  | 15 | 1.0 s | 27 |
  | 24, as chosen | 1.4 s | 0 |
  | 30 | 1.7 s | 0 |

  With 0, ten lines still tripped at five times. In 16 further deaths on three and six simulated hosts, 6 gave 205 trips, 20 gave one, and 24 none.
- **Tests.** `WideNetwork.*`, `NarrowNetwork.ADeathAndTheHostsReturnTripNothing` and `NarrowNetwork.ADeathWithOneStandbyEndsInCalm`.
