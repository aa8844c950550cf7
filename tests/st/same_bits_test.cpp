// The emitted C has no undefined behaviour. Random programs run on awkward values, once as they are
// shipped, and once with no optimisation and a trap for each kind of undefined behaviour. Both must
// give the same bits. SAME_BITS_SEEDS asks for a longer search.
#include <fmt/format.h>

#include <cmath>
#include <random>
#include <regex>

#include "base/file.hpp"
#include "st/logix_export.hpp"
#include "st/machine.hpp"
#include "st/types/value.hpp"

namespace vplc::st {
namespace {

using Random = std::mt19937_64;
using Words = std::vector<std::string>;

Words split(const std::string& text, char separator) {
  Words words;
  std::istringstream stream(text);
  for (std::string word; std::getline(stream, word, separator);) words.push_back(word);
  return words;
}

auto pick(const auto& choices, Random& random) {
  return std::data(choices)[random() % std::size(choices)];
}

const std::map<char, Words> kTypes{{'I', split("SINT INT DINT LINT USINT UINT UDINT ULINT", ' ')},
                                   {'B', split("BYTE WORD DWORD LWORD", ' ')},
                                   {'R', split("REAL LREAL", ' ')},
                                   {'T', split("TIME LTIME", ' ')},
                                   {'D', split("DT TOD DATE LDT LTOD", ' ')},
                                   {'S', split("STRING", ' ')},
                                   {'W', split("WSTRING", ' ')}};

/// By the kind of the result. `@` is a value of its type, `?` that type, and `$K` any of a kind.
const std::map<char, Words> kForms{
    {'I',
     split("TO_?(@ + @);TO_?(@ * @);TO_?(@ - @);TO_?(@ / @);TO_?(@ MOD @);TO_?(ABS(@));MIN(@, @);"
           "TO_?($I);TO_?($B);TO_?($R);TO_?(ABS($R));TO_?(TRUNC($R));TO_?($T);TO_?($D);TO_?($S);"
           "TO_?($W);TO_?(LEN($S));TO_?(FIND($S, $S));TO_?(FIND($W, $W));TO_?($S < $S);"
           "TO_?($R < $R);TO_?(TO_BOOL($S));LIMIT(@, @, @)",
           ';')},
    {'B', split("TO_?(SHL(@, $I));TO_?(SHR(@, $I));TO_?(ROL(@, $I));TO_?(ROR(@, $I));TO_?(@ XOR @);"
                "TO_?($I);TO_?($B)",
                ';')},
    {'R',
     split("(@ + @);(@ - @);(@ * @);(@ / @);(-@);ABS(@);SQRT(@);SIN(@);COS(@);TAN(@);LN(@);LOG(@);"
           "EXP(@);ASIN(@);ATAN(@);EXPT(@, @);MAX(@, @);TO_?($I);TO_?($R);TO_?($S);TO_?($T);"
           "TO_?(FLOOR(TO_LREAL(@)));TO_?(FRAC(TO_LREAL(@)));TO_?(LTRUNC(TO_LREAL(@)));"
           "TO_?(LMOD(TO_LREAL(@), TO_LREAL(@)));TO_?(MODABS(TO_LREAL(@), TO_LREAL(@)))",
           ';')},
    {'T', split("(@ + @);(@ - @);TO_?(@ * $R);TO_?(@ * $I);TO_?(@ / $I);TO_?(@ / $R);TO_?(ABS($R));"
                "TO_?($I);TO_?($S);TO_?($T)",
                ';')},
    {'D', split("TO_?($I);TO_?($S);MAX(@, @)", ';')},
    {'S',
     split(
         "CONCAT(@, @);LEFT(@, $I);RIGHT(@, $I);MID(@, $I, $I);INSERT(@, @, $I);DELETE(@, $I, $I);"
         "REPLACE(@, @, $I, $I);MAX(@, @);TO_?($I);TO_?($B);TO_?($R);TO_?($T);TO_?($D);TO_?($W);"
         "F_LTrim(@);F_RTrim(@)",
         ';')},
    {'W',
     split(
         "CONCAT(@, @);LEFT(@, $I);RIGHT(@, $I);MID(@, $I, $I);INSERT(@, @, $I);DELETE(@, $I, $I);"
         "REPLACE(@, @, $I, $I);TO_?($S);TO_?($R)",
         ';')}};

const Words kBlocks = split(
    "TON TOF TP TON_LTIME CTU CTD CTUD CTUD_ULINT RTC BLINK DERIVATIVE INTEGRAL HYSTERESIS "
    "LIMITALARM "
    "LIN_TRAFO PID RAMP RAMP_INT RAMP_REAL UNPACK",
    ' ');

std::string value_of(char kind, const std::string& type, int depth, Random& random) {
  if (depth == 0 || random() % 8 == 0) return fmt::format("v{}[{}]", type, random() % 3);
  const std::string form = pick(kForms.at(kind), random);
  std::string text;
  for (std::size_t at = 0; at < form.size(); ++at) {
    if (form[at] == '@') {
      text += value_of(kind, type, depth - 1, random);
    } else if (form[at] == '$') {
      const char other = form[++at];
      text += value_of(other, pick(kTypes.at(other), random), depth - 1, random);
    } else {
      text += form[at] == '?' ? type : std::string(1, form[at]);
    }
  }
  return text;
}

/// Each scan runs only the line that `Which` names, so that a fault hides no other.
struct Sample {
  std::string source;
  Words lines;
};

Sample structured_text(std::string_view tool, Random& random) {
  Sample sample;
  std::string variables = "Which : DINT;";
  for (const auto& [kind, types] : kTypes) {
    for (const std::string& type : types) {
      variables += fmt::format("v{0} : ARRAY[0..2] OF {0}; r{0} : {0};", type);
      for (std::size_t count = 0; count < 16 / types.size(); ++count) {
        const int depth = static_cast<int>(1 + random() % 3);
        sample.lines.push_back(
            fmt::format("r{} := {};", type, value_of(kind, type, depth, random)));
      }
    }
  }
  sample.lines.emplace_back("rUINT := TO_UINT(ABS(vREAL[0])); rLINT := TO_LINT(ABS(vLREAL[0]));");
  for (const std::string& block : kBlocks) {
    variables += fmt::format("b{0} : {0};", block);
    sample.lines.push_back(fmt::format("b{}();", block));
  }
  std::string arms;
  for (std::size_t at = 0; at < sample.lines.size(); ++at)
    arms += fmt::format("{}: {}\n", at, sample.lines[at]);
  sample.source = fmt::format("{{tool '{}'}} {}", tool,
                              program_of(variables, "CASE Which OF " + arms + "END_CASE;"));
  return sample;
}

/// `n` stands for any number, `i` for any integer, and `s` for a string.
const Words kInstructions = split(
    "ADD(n,n,n) SUB(n,n,n) MUL(n,n,n) DIV(n,n,n) MOD(n,n,n) XPY(n,n,n) SQR(n,n) NEG(n,n) ABS(n,n) "
    "MOV(n,n) TRN(vREAL,n) LN(n,n) SIN(n,n) DEG(n,n) CPT(n,n*n/n) LIM(n,n,n)OTE(on) "
    "MEQ(i,i,i)OTE(on) "
    "AND(i,i,i) NOT(i,i) MVM(i,i,i) TOD(i,i) FRD(i,i) BTD(vDINT,3,wDINT,9,20) "
    "XIC(vDINT.[i])OTE(on) "
    "CONCAT(s,s,s) INSERT(s,s,i,s) MID(s,i,i,s) DELETE(s,i,i,s) FIND(s,s,i,vDINT) UPPER(s,s) "
    "DTOS(i,s) RTOS(vREAL,s) STOD(s,vDINT) GRT(s,s)OTE(on) COP(list[0],list[2],i) "
    "FLL(n,list[1],i) BSL(list[0],place,on,?) BSR(list[0],place,on,?) FFL(vDINT,list[0],place,?,?) "
    "FFU(list[0],vDINT,place,?,?) TON(timer,?,?) TOF(timer,?,?) RTO(timer,?,?) CTU(counter,?,?) "
    "CTD(counter,?,?)",
    ' ');

Sample logix(Random& random) {
  const Words numbers = split("vSINT vINT vDINT wDINT vLINT vREAL vLREAL", ' ');
  Sample sample;
  Words rungs;
  for (std::size_t at = 0; at < 3 * kInstructions.size(); ++at) {
    std::string line = kInstructions[at % kInstructions.size()];
    const std::regex operand(R"(\b[nis]\b)");
    for (std::smatch found; std::regex_search(line, found, operand);) {
      line.replace(found.position(), 1,
                   found.str() == "s" ? pick(split("one two", ' '), random)
                                      : numbers[random() % (found.str() == "i" ? 4 : 7)]);
    }
    rungs.push_back(fmt::format("EQU(Which,{}){}", at, sample.lines.emplace_back(line)));
  }
  sample.source =
      l5x::Project{l5x::tags("Which,vDINT,wDINT:DINT vSINT:SINT vINT:INT vLINT:LINT vREAL:REAL "
                             "vLREAL:LREAL on:BOOL one,two:STRING list:DINT:8 place:CONTROL "
                             "timer:TIMER counter:COUNTER"),
                   l5x::ladder(rungs)}
          .text();
  return sample;
}

void scramble(const Type& type, ByteSpan bytes, Random& random) {
  static const Words texts = split(
      "|0|-1|16#FF|99999999999999999999|1e999| 1_0.5|-.5e-400|nan|TRUE|T#1d2h|T#-999999999d|"
      "LTIME#1ns|D#2100-02-29|DT#1970-01-01-00:00:00|TOD#24:61:00.5|\xF0\x9F\x98|\xC3\xA4 ",
      '|');
  if (type.is(Kind::array)) {
    for (std::uint32_t at = 0; at < type.size; at += type.element->size)
      scramble(*type.element, bytes.subspan(at), random);
  } else if (type.fields != nullptr) {
    for (const Variable& field : *type.fields) {
      if (field.storage == Storage::member && !field.constant && !field.location.bit)
        scramble(*field.type, bytes.subspan(field.offset), random);
    }
  } else if (type.is(Kind::string)) {
    const std::string text = pick(texts, random);
    const bool is_noise = random() % 4 == 0;
    for (std::uint32_t at = 0, width = type.character_size(); at + width < type.size; ++at) {
      const bool is_text = at % width == 0 && at / width < text.size();
      bytes[at] = is_noise ? random() : is_text ? text[at / width] : 0;
    }
  } else if (type.is_real()) {
    const double size =
        pick(std::array{0.0, 0.5, 2.5, 1e-40, 1e-320, 0x1p31, 0x1p63, 0x1p64, 1e38, 1e308, HUGE_VAL,
                        std::nan(""), std::ldexp(random() % 1000, random() % 40 - 20.0)},
             random);
    store(type, {.real = random() % 2 == 0 ? size : -size}, bytes);
  } else if (type.is(Kind::boolean)) {
    bytes[0] = random() % 2;
  } else if (type.is_integer() || type.is_time()) {
    const Integer top = Integer{1} << (8 * type.size - 1);
    store(
        type,
        {pick(std::array<Integer, 8>{0, 1, -1, top, top - 1, random() % 70, random() % 9, random()},
              random)},
        bytes);
  }
}

/// While this lives, gcc builds with no optimisation, and traps what is undefined. A located value
/// may have any alignment, a pointer may reach past an array, and signed numbers wrap.
class TrappingCompiler {
 public:
  TrappingCompiler() {
    write_file(
        folder_.path() / "gcc",
        fmt::format("#!/bin/sh\nPATH='{}'\nexec gcc \"$@\" -O0 -ftrivial-auto-var-init=pattern "
                    "-fsanitize=undefined,float-cast-overflow -fsanitize-undefined-trap-on-error "
                    "-fno-sanitize=alignment,shift-base,bounds,object-size\n",
                    path_));
    permissions(folder_.path() / "gcc", std::filesystem::perms::owner_all);
    setenv("PATH", folder_.path().c_str(), 1);
  }
  TrappingCompiler(const TrappingCompiler&) = delete;
  ~TrappingCompiler() { setenv("PATH", path_.c_str(), 1); }

 private:
  TemporaryFolder folder_;
  std::string path_ = std::getenv("PATH");
};

/// Ends the process. Its last line of errors names the line that trapped or differed.
[[noreturn]] void compare(const Sample& sample, const Program& shipped, const Program& trapping,
                          Random& random) {
  Bytes image(shipped.initial_image().begin(), shipped.initial_image().end());
  Bytes marks(image.size());
  const std::vector<Tag> tags = shipped.tags();
  const Tag which = shipped.find_tag("Which");
  for (std::size_t at = 0; at < sample.lines.size(); ++at) {
    fmt::print(stderr, "{}\n", sample.lines[at]);
    for (int round = 0; round < 200; ++round) {
      for (const Tag& tag : tags) {
        if (!tag.bit && tag.name.find_first_of("_:") == std::string::npos)
          scramble(*tag.type, ByteSpan(image).subspan(tag.region.offset), random);
      }
      put_value(which, shipped.parse(which, fmt::to_string(at)), image);
      std::array results{image, image};
      const Duration now(random() >> (2 + random() % 60));
      const Fault fault = shipped.scan(results[0].data(), now, marks.data());
      if (trapping.scan(results[1].data(), now, marks.data()) != fault) std::_Exit(1);
      if (fault) continue;
      if (results[0] != results[1]) std::_Exit(1);
      image = results[0];
    }
  }
  std::_Exit(0);
}

class SameBits : public testing::TestWithParam<std::string_view> {};

TEST_P(SameBits, WithAndWithoutOptimisation) {
  const char* const wanted = std::getenv("SAME_BITS_SEEDS");
  for (int seed = 0; seed < (wanted != nullptr ? std::stoi(wanted) : 1); ++seed) {
    Random random(seed);
    const Sample sample =
        GetParam() == "logix" ? logix(random) : structured_text(GetParam(), random);
    const TemporaryFolder folder;
    write_file(folder.path() / "main.st", sample.source);
    const auto build = [&](const char* cache) {
      return compile({folder.path() / "main.st"}, {.cache_folder = folder.path() / cache});
    };
    const auto shipped = build("shipped");
    const auto trapping = (TrappingCompiler(), build("trapping"));
    EXPECT_EXIT(compare(sample, *shipped, *trapping, random), testing::ExitedWithCode(0), "")
        << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Tools, SameBits,
                         testing::Values("standard", "codesys", "twincat", "logix"),
                         [](const auto& each) { return std::string(each.param); });

}  // namespace
}  // namespace vplc::st
