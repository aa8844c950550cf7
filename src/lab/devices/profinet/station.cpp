#include "lab/devices/profinet/station.hpp"

namespace vplc::devices::profinet {
namespace {

using namespace std::chrono_literals;

enum BlockType : std::uint16_t {
  kWriteHead = 0x0008,
  kReadHead = 0x0009,
  kParametersEnd = 0x0110,
  kPlugParametersEnd = 0x0111,
  kReady = 0x0112,
  kPlugReady = 0x0113,
  kReleaseBlock = 0x0114,
  kAnswer = 0x8000
};
enum Command : std::uint8_t {
  kEndParameters = 1,
  kApplicationReady = 2,
  kReleaseIt = 4,
  kDone = 8
};
enum Index : std::uint16_t {
  kFirstOfStandard = 0x8000,
  kSeveralRecords = 0xE040,
  kAllDiagnoses = 0xF80C
};
enum AccessError : std::uint8_t {
  kNoSuchIndex = 0xB0,
  kWrongLength = 0xB1,
  kNoSuchPlace = 0xB2,
  kWrongValue = 0xB8
};
enum CallError : std::uint8_t { kMalformed = 0, kBusy = 4, kNoSuchRelation = 5, kNotNow = 6 };
enum DataStatus : std::uint8_t { kPrimary = 1, kValid = 4, kRun = 0x10, kNoProblem = 0x20 };

constexpr std::uint8_t kGood = 0x80;
/// A counter that is further ahead than this is one from the past.
constexpr std::uint16_t kLongestStep = 61'440;
constexpr Duration kAnnounceEvery = 1s;

struct ControlFields {
  Big16 reserved;
  Uuid relation;
  Big16 session;
  Big16 alarm;
  Big16 command;
  Big16 properties;
};

struct RecordHead {
  Big16 number;
  Uuid relation;
  Place place;
  Big16 padding;
  Big16 index;
  Big32 length;
  /// These are for the answer to a write.
  Big32 further_values;
  Status status;
  std::array<std::uint8_t, 16> more_padding;
};

struct Trailer {
  Big16 counter;
  std::uint8_t data_status;
  std::uint8_t transfer_status;
};

Status refusal(Operation operation, CallError error) {
  constexpr std::array<std::uint8_t, 6> kCodes{0xDB, 0xDC, 0xDE, 0xDF, 0xDD, 0xDE};
  return {kCodes.at(operation), 0x81, 0x40, error};
}

template <typename Fields>
std::optional<Fields> take_fields(ByteView& blocks, std::uint16_t type) {
  std::optional<Block> first = take_block(blocks);
  if (!first || first->type != type || first->content.size() != sizeof(Fields)) return std::nullopt;
  return take<Fields>(first->content);
}

/// A short circuit at channel 0, as a channel's diagnosis.
Bytes short_circuit(bool has_come) {
  return packed(Big16(0x8000), Big16(0), Big16(has_come ? 0x0800 : 0x1000), Big16(1));
}

/// Between a frame and the machine, which has each number's low byte first.
void carry(ByteView from, const std::vector<Region>& numbers, std::uint8_t* to) {
  copy_bytes(from, to);
  for (const auto& [first, size] : numbers) {
    for (std::size_t at = 0; at < size; ++at) to[first + at] = from[first + size - 1 - at];
  }
}

const ProfinetStation& station_of(const DeviceMap& map) {
  if (!map.profinet) throw std::logic_error("not a PROFINET station");
  return *map.profinet;
}

constexpr int kLoopbackPort = 1;

}  // namespace

Station::Station(Machine& machine, const DeviceMap& map, const Plug& plug)
    : machine_(machine),
      map_(map),
      described_(station_of(map)),
      own_(described_.submodules),
      plug_(plug),
      // A port answers ARP for it from the first, so a controller would not give it that address.
      nameplate_(described_.name, described_.vendor_id, described_.device_id,
                 plug.port == kLoopbackPort ? 0 : ip()),
      rpc_(ip(), object_of(described_.vendor_id, described_.device_id, described_.instance),
           *plug.outbox),
      interval_(described_.cycle) {
  for (std::pair<std::size_t, std::size_t> start; const ProfinetSubmodule& each : own_) {
    starts_.push_back(start);
    start = {start.first + each.inputs, start.second + each.outputs};
  }
}

void Station::hear_frame(ByteView frame, Instant arrived) {
  const auto head = take<FrameHead>(frame);
  if (!has_power_ || !head || head->type != kEtherType) return;
  if (head->to != plug_.mac && head->to != Nameplate::kGroup) return;
  watch(arrived);
  if (head->id == Nameplate::kIdentify || head->id == Nameplate::kGetOrSet)
    return nameplate_.answer(*head, frame, relation_.has_value(), plug_);
  if (!relation_ || head->to != plug_.mac || head->from != relation_->terms.relation.controller)
    return;
  if (head->id == relation_->terms.outputs.id) return consume(*relation_, frame, arrived);
  if ((head->id == Alarms::kLow || head->id == Alarms::kHigh) &&
      !relation_->alarms.hear(head->id, frame))
    end(arrived);
}

void Station::hear_datagram(Address from, ByteView datagram, Instant now) {
  if (!has_power_ || nameplate_.ip() != ip()) return;
  const std::optional<Result> result = rpc_.hear(
      from, datagram,
      [&](Operation operation, ByteView blocks) { return serve(operation, blocks, from.ip, now); });
  if (relation_ && result) on_confirmation(*relation_, *result, now);
  if (relation_) announce_ready(*relation_, now);
}

Result Station::serve(Operation operation, ByteView blocks, std::uint32_t caller, Instant now) {
  if (operation == kConnect) return connect(blocks, caller, now);
  if (operation == kRead || operation == kReadImplicit)
    return read(blocks, operation == kReadImplicit);
  if (!relation_) return {refusal(operation, kNoSuchRelation)};
  if (!relation_->output_counter) relation_->expiry = now + relation_->terms.relation.patience();
  return operation == kWrite ? write(*relation_, blocks)
                             : control(*relation_, operation, blocks, now);
}

Result Station::connect(ByteView blocks, std::uint32_t caller, Instant now) {
  std::variant<Terms, Status> asked = read_terms(blocks, own_);
  if (const Status* const status = std::get_if<Status>(&asked)) return {*status};
  auto& terms = std::get<Terms>(asked);
  if (relation_) {
    if (relation_->terms.relation.uuid != terms.relation.uuid) return {refusal(kConnect, kBusy)};
    end(now, Ending::connected_again);
    return {{0xDB, 0x81, 0x3D, 0}};
  }
  // Whoever receives chooses, and this station never chooses the same twice running.
  const std::uint16_t reference = ++connections_ % 0x1000;
  terms.outputs.id = (terms.outputs.properties == 2 ? 0x8000 : 0xC000) + reference;
  interval_ = terms.inputs.cycle();
  relation_.emplace(Relation{terms,
                             {terms.alarms, reference, terms.relation.controller, plug_},
                             caller,
                             now + terms.relation.patience()});
  const auto frames = [](const FrameTerms& each) {
    return block(0x8102, each.type, each.reference, each.id);
  };
  return {{},
          packed(block(0x8101, terms.relation.type, terms.relation.uuid, terms.relation.session,
                       plug_.mac, Big16(kEtherType)),
                 frames(terms.inputs), frames(terms.outputs),
                 block(0x8103, terms.alarms.type, Big16(reference), Big16(200)),
                 differences(terms, own_, pulled()))};
}

Result Station::control(Relation& relation, Operation operation, ByteView blocks, Instant now) {
  const bool is_plug = relation.phase == Phase::running;
  const BlockType type = operation == kRelease ? kReleaseBlock
                         : is_plug             ? kPlugParametersEnd
                                               : kParametersEnd;
  auto fields = take_fields<ControlFields>(blocks, type);
  if (!fields || fields->command != (operation == kRelease ? kReleaseIt : kEndParameters))
    return {refusal(operation, kMalformed)};
  if (fields->relation != relation.terms.relation.uuid ||
      fields->session != relation.terms.relation.session)
    return {refusal(operation, kNoSuchRelation)};
  if (operation == kRelease) {
    end(now);
  } else {
    Phase& phase = is_plug ? relation.plug_phase : relation.phase;
    if (phase != Phase::parameters || !has_parameters(relation) ||
        (is_plug && fields->alarm != relation.plug_alarm))
      return {refusal(operation, kNotNow)};
    phase = Phase::announcing;
    relation.announce_at = now;
    ++announcements_;
  }
  fields->command = kDone;
  return {{}, block(type | kAnswer, *fields)};
}

bool Station::has_parameters(const Relation& relation) const {
  return std::ranges::all_of(relation.terms.submodules, [&](const Expected& each) {
    if (!each.own || &own_[*each.own] == pulled()) return true;
    return std::ranges::all_of(own_[*each.own].records, [&](const ProfinetRecord& record) {
      return relation.written.contains(&record);
    });
  });
}

Result Station::read(ByteView blocks, bool is_implicit) const {
  auto head = take_fields<RecordHead>(blocks, kReadHead);
  if (!head) return {refusal(kRead, kMalformed)};
  if (!is_implicit && (!relation_ || head->relation != relation_->terms.relation.uuid))
    return {refusal(kRead, kNoSuchRelation)};
  Bytes data;
  if (head->index == kAllDiagnoses && fault_ == Fault::short_circuit) {
    data = block(0x0010, place_of(own_.back()), Big16(0x8000), Big16(0x0800), short_circuit(true));
    // Version 1.1, which has the API.
    data[sizeof(BlockHead) - 1] = 1;
  }
  data.resize(std::min<std::size_t>(data.size(), head->length));
  head->length = data.size();
  return {head->index == kAllDiagnoses ? Status() : Status{0xDE, 0x80, kNoSuchIndex},
          packed(block(kReadHead | kAnswer, *head), data)};
}

Result Station::write(Relation& relation, ByteView blocks) {
  Result result;
  do {
    auto head = take_fields<RecordHead>(blocks, kWriteHead);
    if (!head || head->length > blocks.size()) return {refusal(kWrite, kMalformed)};
    if (head->relation != relation.terms.relation.uuid) return {refusal(kWrite, kNoSuchRelation)};
    if (head->index != kSeveralRecords) {
      head->status = write_record(relation, head->place, head->index, blocks.first(head->length));
      blocks = blocks.subspan(std::min<std::size_t>(blocks.size(), (head->length + 3) & ~3U));
    }
    if (result.status.is_good()) result.status = head->status;
    append(result.blocks, block(kWriteHead | kAnswer, *head));
  } while (!blocks.empty());
  return result;
}

Status Station::write_record(Relation& relation, const Place& place, std::uint16_t index,
                             ByteView data) const {
  const auto refuse = [](AccessError error) { return Status{0xDF, 0x80, error}; };
  const auto& all = relation.terms.submodules;
  const auto there =
      std::ranges::find(all, place, [](const Expected& each) { return place_of(each.asked); });
  const std::optional<std::size_t> own = there == all.end() ? std::nullopt : there->own;
  if (!own || &own_[*own] == pulled()) return refuse(kNoSuchPlace);
  const std::vector<ProfinetRecord>& records = own_[*own].records;
  const auto record = std::ranges::find(records, index, &ProfinetRecord::index);
  if (record == records.end()) return index >= kFirstOfStandard ? Status() : refuse(kNoSuchIndex);
  if (record->data.size() != data.size()) return refuse(kWrongLength);
  if (!std::ranges::equal(record->data, data)) return refuse(kWrongValue);
  for (const ProfinetRecord& each : records) {
    if (each.index == index) relation.written.insert(&each);
  }
  return {};
}

void Station::announce_ready(Relation& relation, Instant now) {
  const bool is_plug = relation.phase == Phase::running;
  if ((is_plug ? relation.plug_phase : relation.phase) != Phase::announcing ||
      now < relation.announce_at)
    return;
  relation.announce_at = now + kAnnounceEvery;
  const RelationTerms& terms = relation.terms.relation;
  const ControlFields fields{0, terms.uuid, terms.session, is_plug ? relation.plug_alarm : 0U,
                             kApplicationReady};
  rpc_.call(relation.controller_ip, terms.object, announcements_,
            packed(block(is_plug ? kPlugReady : kReady, fields),
                   differences(relation.terms, own_, pulled())));
}

void Station::on_confirmation(Relation& relation, const Result& result, Instant now) {
  const bool is_plug = relation.phase == Phase::running;
  Phase& phase = is_plug ? relation.plug_phase : relation.phase;
  if (phase != Phase::announcing) return;
  ByteView blocks = result.blocks;
  const auto fields = take_fields<ControlFields>(blocks, (is_plug ? kPlugReady : kReady) | kAnswer);
  if (!result.status.is_good() || !fields || fields->command != kDone ||
      fields->relation != relation.terms.relation.uuid ||
      fields->session != relation.terms.relation.session) {
    return end(now, Ending::ready_refused);
  }
  phase = Phase::running;
}

const ProfinetSubmodule* Station::pulled() const {
  return fault_ == Fault::pulled ? &own_.back() : nullptr;
}

bool Station::works(const Relation& relation, const Expected& submodule) const {
  if (!submodule.own || relation.phase == Phase::parameters) return false;
  return *submodule.own + 1 != own_.size() ||
         (fault_ != Fault::bad_data && fault_ != Fault::pulled &&
          relation.plug_phase != Phase::parameters);
}

void Station::consume(Relation& relation, ByteView frame, Instant arrived) {
  const FrameTerms& terms = relation.terms.outputs;
  if (frame.size() != terms.length + sizeof(Trailer)) return;
  ByteView tail = frame.last(sizeof(Trailer));
  const Trailer trailer = take<Trailer>(tail).value_or(Trailer());
  if (trailer.transfer_status != 0 || (trailer.data_status & kValid) == 0) return;
  if (relation.output_counter) {
    const std::uint16_t step = trailer.counter - *relation.output_counter;
    if (step == 0 || step > kLongestStep) return;
  }
  relation.output_counter = trailer.counter;
  relation.expiry = arrived + terms.hold_time();
  if (relation.phase != Phase::running) return;
  scratch_ = machine_.controller().io.couplers[map_.coupler].safe_outputs;
  bool has_any = scratch_.empty();
  for (const Expected& each : relation.terms.submodules) {
    const std::optional<std::size_t> at = each.in_outputs.data;
    if (!at || !each.own || !works(relation, each) ||
        (frame[*at + each.asked.outputs] & kGood) == 0)
      continue;
    carry(frame.subspan(*at, each.asked.outputs), own_[*each.own].output_numbers,
          &scratch_[starts_[*each.own].second]);
    has_any = true;
  }
  if (!has_any || (trailer.data_status & (kPrimary | kRun)) != (kPrimary | kRun))
    return machine_.fall_back(map_.coupler, coupler::SafeCause::program_halted, arrived);
  machine_.apply(map_.coupler, 0, scratch_, arrived);
}

void Station::produce(const Relation& relation, Instant now) {
  const FrameTerms& terms = relation.terms.inputs;
  scratch_.resize(machine_.controller().io.couplers[map_.coupler].inputs.size);
  if (relation.phase != Phase::parameters) machine_.sense(map_.coupler, 0, scratch_, now);
  Bytes& frame = plug_.begin_frame(relation.terms.relation.controller, terms.tag, terms.id);
  const std::size_t first = frame.size();
  frame.resize(first + terms.length);
  for (const Expected& each : relation.terms.submodules) {
    if (!each.own || !works(relation, each)) continue;
    if (each.in_inputs.receipt) frame[first + *each.in_inputs.receipt] = kGood;
    if (!each.in_inputs.data) continue;
    const std::size_t at = first + *each.in_inputs.data;
    carry(ByteView(scratch_).subspan(starts_[*each.own].first, each.asked.inputs),
          own_[*each.own].input_numbers, &frame[at]);
    frame[at + each.asked.inputs] = kGood;
  }
  const std::uint8_t status =
      kPrimary | kValid | kRun | (fault_ == Fault::short_circuit ? 0 : kNoProblem);
  append(frame, Trailer{static_cast<std::uint16_t>(now.time_since_epoch() / FrameTerms::kTick),
                        status, 0});
}

void Station::take_turn(Instant heard_until, Instant now) {
  watch(heard_until);
  if (!relation_) return;
  Relation& relation = *relation_;
  if (relation.phase == Phase::running && !relation.alarms.poll(now))
    return end(now, Ending::alarm_unanswered);
  announce_ready(relation, now);
  produce(relation, now);
}

void Station::suffer(Fault fault) {
  const Fault old = std::exchange(fault_, fault);
  if (old == fault || !relation_) return;
  Relation& relation = *relation_;
  const ProfinetSubmodule& last = own_.back();
  Alarms& alarms = relation.alarms;
  if (old == Fault::short_circuit) alarms.raise(Alarms::kDiagnosisGone, last, short_circuit(false));
  if (old == Fault::bad_data) alarms.raise(Alarms::kReturned, last);
  if (old == Fault::pulled) {
    relation.plug_alarm = alarms.raise(Alarms::kPlugged, last);
    relation.plug_phase = Phase::parameters;
    for (const ProfinetRecord& record : last.records) relation.written.erase(&record);
  }
  if (fault == Fault::short_circuit) alarms.raise(Alarms::kDiagnosis, last, short_circuit(true));
  if (fault == Fault::pulled) alarms.raise(Alarms::kPulled, last);
}

void Station::watch(Instant heard_until) {
  if (!relation_ || heard_until <= relation_->expiry) return;
  end(relation_->expiry,
      relation_->output_counter ? Ending::data_hold_expired : Ending::start_timed_out);
}

void Station::end(Instant when, std::optional<Ending> ending) {
  if (relation_ && ending) relation_->alarms.announce(*ending);
  relation_.reset();
  machine_.fall_back(map_.coupler,
                     ending ? coupler::SafeCause::watchdog : coupler::SafeCause::program_halted,
                     when);
}

void Station::switch_power(bool is_on, Instant now) {
  if (std::exchange(has_power_, is_on) == is_on || is_on) return;
  relation_.reset();
  nameplate_.lose_power();
  rpc_.lose_power();
  machine_.fall_back(map_.coupler, coupler::SafeCause::power_off, now);
}

}  // namespace vplc::devices::profinet
