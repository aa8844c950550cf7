#include <nlohmann/json.hpp>
#include <regex>

#include "verify/script.hpp"

namespace vplc::verify {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST_F(Script, TheJsonReportHasTheDocumentedFields) {
  start();
  beats(4);
  beat({.delay = 5ms});
  Report report = finish();
  report.replication_bytes = 1234;
  report.extra["kills"] = 2;
  const auto json = nlohmann::json::parse(to_json(report));
  EXPECT_EQ(json.at("verdict"), "held");
  EXPECT_EQ(json.at("scans"), 5);
  EXPECT_EQ(json.at("scans_checked"), 5);
  EXPECT_EQ(json.at("replication_bytes"), 1234);
  EXPECT_EQ(json.at("kills"), 2);
  for (const char* zero :
       {"wrong_outputs", "order_violations", "lost_counts", "safe_trips", "takeovers",
        "unprovoked_takeovers", "degraded_scans", "reprotect_ms_max"}) {
    EXPECT_EQ(json.at(zero), 0) << zero;
  }
  const auto& period = json.at("periods").at(0);
  EXPECT_EQ(period.at("period_ms"), 10);
  EXPECT_EQ(period.at("gap_max_periods"), 1.5);
  EXPECT_DOUBLE_EQ(period.at("input_age_max_periods"), 1.43);
  EXPECT_EQ(period.at("worst_gaps").at(0).at("stages").at(0),
            nlohmann::json({{"stage", "wake-up"}, {"host", "a"}, {"ms", 5}}));
}

TEST_F(Script, ThePageNeedsNoOtherFileAndKeepsNamesAsText) {
  plant_.name = "<script>alert(1)</script>";
  checker_->tell(Fault{1, "kill", "'><img src=x>", start_, start_ + 20ms});
  start();
  beats(4);
  beat({.delay = 5ms});
  const std::string page = to_html(finish());
  EXPECT_THAT(page, HasSubstr("&#60;script&#62;"));
  EXPECT_THAT(page, HasSubstr("wake-up 5.00 ms on a"));
  for (const char* foreign : {"<script", "<img", "<link", "http", "url("}) {
    EXPECT_THAT(page, Not(HasSubstr(foreign)));
  }
}

/// Without the breaks and indents of its opening.
std::string flowed(const Report& report) {
  return std::regex_replace(to_text(report), std::regex("\n {8}"), " ");
}

TEST_F(Script, AReportOpensWithWhatWasTestedWhenAndTheResult) {
  plant_.name = "mill";
  checker_->tell(Fault{1, "kill", "a", start_, start_ + 20ms});
  start();
  beats(4);
  Report report = finish();
  EXPECT_THAT(to_text(report), HasSubstr("of simulated time"));
  report.began = 1'800'000'000s;
  EXPECT_THAT(to_text(report), testing::StartsWith("Tested: The plant \"mill\": 1 controller on "));
  EXPECT_EQ(nlohmann::json::parse(to_json(report)).at("began"), "2027-01-15T08:00:00Z");
  const std::string page = to_html(report);
  for (const std::string& form : {flowed(report), page.substr(0, page.find("<h2>"))}) {
    EXPECT_THAT(form, HasSubstr("a server died without warning (once)"));
    EXPECT_THAT(form, HasSubstr("From 2027-01-15 08:00:00 UTC"));
    EXPECT_THAT(form, HasSubstr("Passed. "));
    EXPECT_THAT(form, HasSubstr("No coupler dropped"));
  }
  report.periods[0].misses = 1;
  report.periods[0].trips = 1200;
  EXPECT_THAT(flowed(report), HasSubstr("Result: Late. "));
  EXPECT_THAT(flowed(report), HasSubstr("safe values 1,200 times"));
  report.complaints = {"a host died unasked"};
  EXPECT_THAT(flowed(report), HasSubstr("Result: No result. "));
  report.violations.at(static_cast<std::size_t>(Violation::wrong_output)) = 1;
  EXPECT_THAT(flowed(report), HasSubstr("Result: Failed: outputs differed"));
}

TEST(Report, GivesTheLongestWaitInTimeAndInPeriods) {
  Report report;
  report.counts.scans = 1;
  report.of_period(100ms).gap_max = 873ms;
  report.of_period(1s).gap_max = 3s;
  EXPECT_THAT(flowed(report), HasSubstr("outputs was 8.73 scan periods (873.0 ms), and the limit"));
  EXPECT_THAT(flowed(report), HasSubstr("fewer of its periods: 3.00 scan periods (3000.0 ms)"));
}

void expect_nothing_shown(const Report& report, std::string_view why) {
  EXPECT_EQ(report.exit_status(), 1);
  EXPECT_EQ(nlohmann::json::parse(to_json(report)).at("verdict"), "broken");
  for (const std::string& form : {to_text(report), to_json(report), to_html(report)}) {
    EXPECT_THAT(form, HasSubstr(why));
    for (const char* claim : {"promise held", ". held", "\"held\"", ">held<"}) {
      EXPECT_THAT(form, Not(HasSubstr(claim)));
    }
  }
}

TEST_F(Script, NoFormOfAReportWithAComplaintSaysHeld) {
  start();
  beats(4);
  Report report = finish();
  ASSERT_EQ(report.verdict(), Verdict::held);
  report.complaints = {"a host died unasked"};
  expect_nothing_shown(report, "a host died unasked");
  EXPECT_EQ(nlohmann::json::parse(to_json(report)).at("cause"), "complaint");
  report.periods[0].misses = 1;
  expect_nothing_shown(report, "a host died unasked");
}

TEST(Report, ARunWithNoScansShowsNothing) {
  expect_nothing_shown({}, "No scan was recorded");
}

TEST(Report, MergingAddsCountsAndKeepsTheWorst) {
  const auto report_with = [](Duration period, Duration gap) {
    Report report;
    report.counts.scans = 10;
    PeriodReport& entry = report.of_period(period);
    entry.gap_max = gap;
    entry.misses = gap > 2 * period ? 1 : 0;
    entry.worst.resize(kWorstGaps, {.length = gap});
    return report;
  };
  Report sum = report_with(10ms, 11ms);
  sum.merge(report_with(2ms, 3ms));
  EXPECT_EQ(sum.verdict(), Verdict::held);
  sum.merge(report_with(10ms, 25ms));
  EXPECT_EQ(sum.verdict(), Verdict::late);
  EXPECT_EQ(sum.counts.scans, 30);
  ASSERT_EQ(sum.periods.size(), 2);
  EXPECT_EQ(sum.periods[0].gap_max, 3ms);
  EXPECT_EQ(sum.periods[1].gap_max, 25ms);
  ASSERT_EQ(sum.periods[1].worst.size(), kWorstGaps);
  EXPECT_EQ(sum.periods[1].worst.back().length, 25ms);
}

}  // namespace
}  // namespace vplc::verify
