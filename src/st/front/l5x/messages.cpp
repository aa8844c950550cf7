#include "st/front/l5x/messages.hpp"

#include "st/front/l5x/instructions.hpp"
#include "st/front/l5x/values.hpp"

namespace vplc::st::logix {
namespace {

constexpr std::int64_t kGetAttribute = 0x0E;
constexpr std::int64_t kSetAttribute = 0x10;

class Message : Operands {
 public:
  Message(Project& project, const Tag& tag, Needs& needs)
      : Operands(project, project.controller,
                 project.diagnostics.within({}, tag.position, "message " + tag.name), needs),
        tag_(tag),
        settings_(tag.node.find_child_by_attribute("Format", "Message").first_child()),
        count_(settings_.attribute("RequestedLength").as_uint()) {}

  Block connect() {
    const std::string_view kind = attribute(settings_, "MessageType");
    if (kind == "CIP Generic") return connect_attribute();
    const bool is_table = kind.starts_with("CIP Data Table ") || kind.starts_with("SLC Typed ") ||
                          kind.starts_with("PLC5 Typed ");
    if (!is_table) refuse(here(), "a message of the type '{}' is not supported", kind);
    const Value local = first_of(end("LocalElement"));
    return exchange(local, several(*local.type), kind.ends_with(" Read"));
  }

 private:
  Value end(const char* name) {
    const std::string_view text = attribute(settings_, name);
    if (text.empty()) fail(here(), "it has no {}", name);
    return place(parse_operand(text, here(), Language::ladder));
  }

  const DataType& several(const DataType& element) {
    if (count_ == 1) return element;
    return project_.types.array_of(element, fmt::to_string(count_), here());
  }

  /// Any other service does more than move a value, which no link can do.
  Block connect_attribute() {
    const std::int64_t service = read_number(attribute(settings_, "ServiceCode"), here()).integer;
    if (service == kSetAttribute) {
      const Value source = first_of(end("LocalElement"));
      return exchange(source, source.type->size == count_ ? *source.type : several(atomic("SINT")),
                      false);
    }
    if (service != kGetAttribute) {
      refuse(here(),
             "a message with the CIP service 16#{:02X} is not supported; only Get and Set "
             "Attribute Single are",
             service);
    }
    if (attribute(settings_, "DestinationTag").ends_with(']')) {
      refuse(here(),
             "a reply into part of an array is not supported, since the export does not give its "
             "length; name a whole tag");
    }
    const Value target = end("DestinationTag");
    return exchange(target, *target.type, true);
  }

  Block exchange(const Value& local, const DataType& data, bool reads) {
    const std::string own = tag_.name + ":Message";
    const char* const part = reads ? "Reply" : "Request";
    const DataType& type = project_.types.structure_of(
        own, {{"Connected", &atomic("BOOL")}, {part, &data}}, /*is_exact=*/false);
    // The other end keeps what a message has delivered, so a Request must outlast a restart.
    const bool is_transient = reads || project_.rules < Level::k0_9;
    project_.controller.tags.add({.name = own,
                                  .type = &type,
                                  .position = tag_.position,
                                  .variable = own,
                                  .is_connected = true,
                                  .is_transient = is_transient});
    // What is named by its path counts as used, and so needs an address or a link.
    const auto used = [&](const char* member) {
      return place(node(Form::member, member, syntax::nodes(name(own))));
    };
    const Value carried = used(part);
    const Value& from = reads ? carried : local;
    const Value to = writable(reads ? local : carried);
    const Expression ends =
        code("LOGIX__MSG_ENDS(_0, _1)", {name(tag_.variable), used("Connected").code});
    return capture([&] {
      put_if(ends, [&] {
        if (!is_transient) note_sent();
        if (&data == local.type) return store(to, from);
        if (!local.type->is_exact)
          refuse(here(), "the export does not give the bytes of {}", local.type->name);
        if (local.offset && *local.offset + data.size > local.root->type->size)
          fail(here(), "it is longer than {}", local.root->name);
        const std::uint32_t bytes =
            data.is(Shape::array) ? data.count() * data.element->size : data.size;
        note_range(local, bytes);
        put("LOGIX__COPY(_0, _1, MIN(_2, _3 - _4));",
            {address(to), address(from), number(bytes), end_of_tag(local), address(local)});
      });
    });
  }

  /// Until this is set, a link from the Request leaves its receiver's variable alone.
  void note_sent() {
    const std::string own = tag_.name + ":Sent";
    project_.controller.tags.add(
        {.name = own, .type = &atomic("BOOL"), .position = tag_.position, .variable = own});
    put("_0 := TRUE;", {name(own)});
    project_.diagnostics.note_new_rule(
        Level::k0_9, here(),
        "its Request is now retained, and a link from it gives no value before the first message");
  }

  const Tag& tag_;
  pugi::xml_node settings_;
  std::uint32_t count_;
};

void send(Lowering& at) {
  if (!at.is_rung()) refuse(at.here(), "MSG outside ladder is not supported; put it in a rung");
  const Value message = at.tag(0, "MESSAGE");
  at.project().uses.insert("LOGIX__MSG");
  at.diagnostics().note_unconfirmed(at.here(),
                                    "no recording confirms when MSG changes its bits, or its error "
                                    "codes; test the code that reads them");
  at.put(at.is_prescan() ? "_0.FLAGS := _0.FLAGS AND 16#0300;" : "LOGIX__MSG(_0, _1);",
         {message.code, at.power});
}

}  // namespace

Block connect_messages(Project& project, Needs& needs) {
  std::vector<const Tag*> messages;
  for (const Tag& tag : project.controller.tags) {
    if (tag.type != nullptr && tag.type->name == "MESSAGE" && needs.used.contains(&tag))
      messages.push_back(&tag);
  }
  Block all;
  if (!project.uses.contains("LOGIX__MSG")) return all;
  project.uses.insert("LOGIX__MSG_ENDS");
  for (const Tag* tag : messages) {
    project.attempt([&] {
      std::ranges::move(Message(project, *tag, needs).connect(), std::back_inserter(all));
    });
  }
  for (const auto& [key, program] : project.programs) {
    for (const Tag& tag : program.tags) {
      if (tag.type == nullptr || tag.type->name != "MESSAGE" || !needs.used.contains(&tag))
        continue;
      project.attempt([&] {
        refuse(tag.position, "a program's own MESSAGE is not supported; make it a controller tag");
      });
    }
  }
  return all;
}

std::vector<Instruction> message_instructions() {
  return {
      {.names = "MSG", .operands = 1, .runs = Runs::always, .lower = send, .since = Level::k0_8}};
}

}  // namespace vplc::st::logix
