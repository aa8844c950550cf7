# Conversions wrapped, or kept what they should drop

- **Found by** model testers: `language/trunc_wraps_instead_of_saturating`, `language/huge_real_becomes_negative_time`, `leads/number_to_date_keeps_hidden_hours`, `language/string_to_time_gives_zero_for_trailing_text`.
- **How it showed.** `TRUNC(40000.0)` into an INT was negative, an infinite preset fired at once, a DATE kept hidden hours, and `'T#5s '` was 0.
- **Cause.** Each saturated or parsed at one type, and was then narrowed or scaled.
- **Fix.** TRUNC saturates at the variable that takes it, a real is clamped before it is scaled, a DATE and a TOD drop the rest, and text is read up to the first blank.
- **Test.** `Conversions.*`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
- **What failed.** Saturating at the type that the context hints at would break `anInt := TRUNC(x) / 1000`.
