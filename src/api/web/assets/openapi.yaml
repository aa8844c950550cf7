openapi: 3.1.0
info:
  title: vplc
  version: "1.0"
  description: >
    Every host of a plant serves this API. Calls under /v1/controllers and /v1/hosts are passed on
    to the host that can answer them. Values are text, as in Structured Text.
servers:
  - url: /
security:
  - token: []

paths:
  /v1/status:
    get:
      operationId: status
      summary: The state of every host and controller
      responses: &status
        "200":
          description: One survey of the hosts
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: &failure {$ref: "#/components/responses/Failure"}
  /v1/overview:
    get:
      operationId: overview
      summary: The status, with the addresses and totals that the web page draws
      responses: *status
  /v1/token:
    get:
      operationId: token
      summary: Says whether the caller's token may operate
      responses:
        "200":
          description: Its right
          content:
            application/json:
              schema: {type: object, required: [operate], properties: {operate: {type: boolean}}}
  /v1/events:
    get:
      operationId: events
      summary: The newest events of the whole plant, oldest first
      parameters:
        - {name: since, in: query, description: "How long ago, such as 10m", schema: {type: string}}
        - {name: controller, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 1000, minimum: 1, maximum: 5000}}
        - {name: grouped, in: query, description: 1 makes one event of many alike, schema: {type: integer}}
      responses:
        "200":
          description: The events
          content:
            application/json:
              schema:
                type: object
                required: [more, events]
                properties:
                  more: {type: boolean, description: Older events were left out}
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        default: *failure
  /v1/host:
    get:
      operationId: report
      summary: This host's own copies, counters and alarms
      responses:
        "200":
          description: Its report
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HostReport"}
        default: *failure
  /v1/host/controllers/{controller}:
    parameters: &on_controller
      - &controller {name: controller, in: path, required: true, schema: {type: string}}
    get:
      operationId: seat
      summary: The gaps that this host has counted for a controller, and its couplers
      responses:
        "200":
          description: Only the primary hears couplers
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Seat"}
        default: *failure
  /v1/host/controllers/{controller}/program:
    parameters:
      - *controller
      - &of_capture {name: saved, in: query, schema: {type: string}, description: The id of a capture}
      - &of_scan {name: cycle, in: query, schema: {type: integer}, description: "By default the newest, or the capture's cause"}
      - {name: unit, in: query, schema: {type: string}}
      - {name: instance, in: query, schema: {type: string}}
      - {name: at, in: query, schema: {type: integer}, description: The page that has this item}
      - {name: number, in: query, schema: {type: integer}, description: The page that has this rung or line}
      - {name: pick, in: query, schema: {type: string}, description: A variable or an address}
    get:
      operationId: program
      summary: One page of the program, with the values of one scan that this host has recorded
      description: It serves the web page, and what is within `items` and `picked` may change with any release.
      responses:
        "200":
          description: The first call gets 429 while the host reads a large program
          content:
            application/json:
              schema:
                type: object
                required: [unit, units, pages, page, items, cycle, time_us, ran, edition, replaced, live]
                properties:
                  unit: {type: string}
                  base: {type: string, description: The block that it extends}
                  units: {type: array, items: {type: string}}
                  file: {type: string}
                  instance: {type: string}
                  instances: {type: array, items: {type: string}}
                  at: {type: integer}
                  page: {type: integer}
                  pages: {type: array, items: {type: integer}, description: The first item of each}
                  items: {type: array, items: {type: object}, description: "Headings, lines, rungs, networks and charts"}
                  doubt: {type: string, description: "On a page with diagrams: why no flow is shown, or empty"}
                  picked: {type: object, description: "Its value and uses, or a `problem`"}
                  cycle: {type: integer}
                  time_us: {type: integer}
                  ran: {type: boolean, description: False if the controller was halted}
                  edition: {type: string, description: "The id of the scan's program, in hexadecimal"}
                  replaced: {type: boolean, description: The scan ran another program than the controller does now}
                  live: {type: boolean, description: It is a present scan of the primary}
        default: *failure
  /v1/host/controllers/{controller}/changed:
    parameters: [*controller, *of_capture, *of_scan]
    get:
      operationId: changed
      summary: The variables that change in this host's recorded scans
      responses:
        "200":
          description: The 200 that change least often, beginning with those nearest to `cycle`
          content:
            application/json:
              schema:
                type: object
                required: [count, whole, variables]
                properties:
                  count: {type: integer}
                  whole: {type: boolean, description: False if too many changed to count}
                  variables: {type: array, items: {type: object, required: [tag, type, count, first, last]}}
        default: *failure
  /v1/host/kill:
    post:
      operationId: kill
      summary: Kills this host, if it was started with --demo
      responses: &reply
        "200":
          description: Done
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Reply"}
        default: *failure
  /v1/exposed:
    get:
      operationId: exposed
      summary: The tags that the description exposes. A host that has missed a deploy answers 503
      parameters:
        - {name: known, in: query, description: The present digest leaves the tags out, schema: {type: string}}
        - {name: mine, in: query, description: With 1 a tag is writable only if this token may write it, schema: {type: integer}}
      responses:
        "200":
          description: The list
          content:
            application/json:
              schema:
                type: object
                required: [digest]
                properties:
                  digest: {type: string}
                  tags:
                    type: array
                    items:
                      type: object
                      required: [controller, tag, writable]
                      properties: {controller: {type: string}, tag: {type: string}, writable: {type: boolean}, stop_value: {type: integer}, momentary: {type: boolean}, setpoint: {type: boolean}}
        default: *failure
  /v1/changes:
    parameters:
      - {name: scans, in: query, description: 1 gives a line for a sample with no change too, schema: {type: integer}}
      - {name: interval, in: query, schema: {type: string, default: 100ms}}
    get:
      operationId: subscribe
      summary: Streams every value of some tags, and then their changes
      parameters:
        - name: tags
          in: query
          required: true
          description: Each is CONTROLLER.TAG, and they are joined by ';'. The controller may have a *
          schema: {type: string}
      responses: &changes
        "200":
          description: It never ends. The schema is that of one line
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [time, changes]
                properties:
                  time: {type: string, format: date-time}
                  controller: {type: string}
                  epoch: {type: integer}
                  cycle: {type: integer}
                  changes:
                    type: array
                    items:
                      type: object
                      required: [tag, value, type, quality]
                      properties:
                        tag: {type: string}
                        value: {}
                        type: {type: string}
                        latin1: {type: boolean, description: The program holds this text as Latin-1}
                        elementary: {type: string, description: The standard type of a single value whose type has another name}
                        quality:
                          enum: [stale, good, forced, stopped, faulted, silent_coupler, bad_tag, held, no_room]
                        problem: {type: string}
        default: *failure
    post:
      operationId: subscribe-to-list
      summary: The same, for names in the body, one to a line. It needs only the right to read
      requestBody:
        required: true
        content:
          text/plain:
            schema: {type: string}
      responses: *changes
  /metrics:
    get:
      operationId: metrics
      summary: This host's metrics
      responses:
        "200":
          description: In Prometheus's text format
          content:
            text/plain:
              schema: {type: string}
        default: *failure

  /v1/controllers/{controller}/id:
    parameters: *on_controller
    get:
      operationId: id
      summary: Gives the `id` for one change of this controller
      parameters:
        - name: Vplc-Waited
          in: header
          description: For how many ms the change has waited in the client. A start is refused if a stop has been made in that time
          schema: {type: integer}
        - name: Vplc-Own-Stop
          in: header
          description: The `mark` of a stop that the client has made in that time. It refuses no start while it is the latest
          schema: {type: integer}
      responses: *reply
  /v1/controllers/{controller}/tags:
    parameters: *on_controller
    get:
      operationId: tags
      summary: Lists the variables, in `tags`
      responses: *reply
    put:
      operationId: write-several
      summary: A panel's write of several tags, one to a line with a tab before its value. Not for clients
      requestBody:
        required: true
        content:
          text/plain:
            schema: {type: string}
      responses: *reply
  /v1/controllers/{controller}/tags/{tag}:
    parameters: &on_tag
      - *controller
      - name: tag
        in: path
        required: true
        description: A variable or a part of one, such as Recipe[3]. A read takes up to 64, joined by ';'
        schema: {type: string}
    get:
      operationId: read
      summary: Reads tags from one scan, into `values`
      responses: *reply
    put:
      operationId: write
      summary: Writes a tag, and answers once it is saved
      parameters: &change
        - name: Idempotency-Key
          in: header
          description: >-
            The `id` that the controller or host gave out for this one change, which then takes effect at most once.
            Any other id gets 400. A change with none is always new
          schema: {type: string, pattern: "^vplc-[0-9a-f]+$"}
        - name: Vplc-Only-Exposed
          in: header
          description: With any value, the write is denied unless the tag is exposed as writable
          schema: {type: string}
        - name: Vplc-User
          in: header
          description: A name for the audit log
          schema: {type: string}
      requestBody: &text
        required: true
        content:
          text/plain:
            schema: {type: string}
      responses: *reply
  /v1/controllers/{controller}/stop:
    parameters: *on_controller
    post:
      operationId: stop
      summary: Pauses the program, with its outputs safe. With no running copy and no id, it becomes a hold
      parameters: *change
      responses: *reply
  /v1/controllers/{controller}/start:
    parameters: *on_controller
    post:
      operationId: start
      summary: Lets a stopped program go on
      parameters: *change
      responses: *reply
  /v1/controllers/{controller}/resume:
    parameters: *on_controller
    post:
      operationId: resume
      summary: Restarts a lost, faulted or stopped controller
      parameters: *change
      responses: *reply
  /v1/controllers/{controller}/restart:
    parameters: *on_controller
    post:
      operationId: restart
      summary: What a host turns `resume` into when it finds no running copy. Not for clients
      parameters: *change
      responses: *reply
  /v1/controllers/{controller}/force-restart:
    parameters: *on_controller
    post:
      operationId: force-restart
      summary: Resumes even if a host that is down may have a newer state
      description: The body may name couplers that are switched off, with commas between them.
      parameters: *change
      requestBody:
        content:
          text/plain:
            schema: {type: string}
      responses: *reply
  /v1/controllers/{controller}/retained:
    parameters: *on_controller
    get:
      operationId: backup
      summary: Gives every retained value from one scan, as one text in `values`
      responses: *reply
    put:
      operationId: restore
      summary: Writes a backup, if all of it fits the program
      parameters: *change
      requestBody: *text
      responses: *reply
  /v1/controllers/{controller}/retained/partial:
    parameters: *on_controller
    put:
      operationId: restore-partial
      summary: Writes those values of a backup that fit the program
      parameters: *change
      requestBody: *text
      responses: *reply
  /v1/controllers/{controller}/reset:
    parameters: *on_controller
    put:
      operationId: reset
      summary: Releases `stay_safe` locks. The body is `EPOCH CYCLE [COUPLER...]`, from a status that shows them. `values` names those that are still locked
      parameters: *change
      requestBody: *text
      responses: *reply
  /v1/controllers/{controller}/capture:
    parameters:
      - *controller
      - {name: tags, in: query, description: Names between semicolons, schema: {type: string}}
      - {name: last, in: query, description: "Only the scans of so long, such as 5s", schema: {type: string}}
      - {name: saved, in: query, description: The id of a saved capture, schema: {type: string}}
      - {name: cycle, in: query, description: Only this scan, schema: {type: integer, minimum: 1}}
    get:
      operationId: capture
      summary: Tags at every scan of the last 10 s, or of a saved capture
      responses: &scans
        "200":
          description: The scans that any of the controller's hosts has
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Scans"}
        default: *failure
    post:
      operationId: capture-many
      summary: The same, with a name on each line of the body. Any token may call it
      requestBody: *text
      responses: *scans
  /v1/controllers/{controller}/captures:
    parameters: *on_controller
    get:
      operationId: captures
      summary: Lists the saved captures, oldest first, and the conditions
      parameters:
        - {name: quick, in: query, description: "For polling. Only the controller's present hosts are asked, and the rest of them get 1 s after the first answer", schema: {type: integer, enum: [1]}}
      responses:
        "200":
          description: What the controller's hosts have
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Captures"}
        default: *failure
    post:
      operationId: keep-capture
      summary: Saves the last 10 s of scans, and gives the capture's `id`
      responses: *reply
  /v1/controllers/{controller}/captures/conditions:
    parameters: *on_controller
    put:
      operationId: capture-conditions
      summary: Replaces the conditions for a capture by the lines of the body, such as `Level >= 80`
      requestBody: *text
      responses: *reply
  /v1/controllers/{controller}/forces:
    parameters: *on_controller
    get:
      operationId: forces
      summary: Lists what is forced, in `tags` and `values`
      responses: *reply
    delete:
      operationId: release-all
      summary: Releases every force
      parameters: *change
      responses: *reply
  /v1/controllers/{controller}/forces/{tag}:
    parameters: *on_tag
    put:
      operationId: force
      summary: Holds a tag at a value
      parameters: *change
      requestBody: *text
      responses: *reply
    delete:
      operationId: release
      summary: Releases one force
      parameters: *change
      responses: *reply

  /v1/hosts/{host}/drain:
    parameters: &on_host
      - {name: host, in: path, required: true, schema: {type: string}}
    post:
      operationId: drain
      summary: Begins to move every copy off a host. `vacated` in its report says when it is empty
      parameters: *change
      responses: *reply
  /v1/hosts/{host}/id:
    parameters: *on_host
    get:
      operationId: host-id
      summary: Gives the `id` for one drain or undrain of this host
      responses: *reply
  /v1/hosts/{host}/undrain:
    parameters: *on_host
    post:
      operationId: undrain
      summary: Puts a host back in service
      parameters: *change
      responses: *reply
  /v1/hosts/{host}/shutdown:
    parameters: *on_host
    post:
      operationId: shutdown
      summary: Stops a host, with no wait for its turn. A `message` says what it left undone
      parameters: *change
      responses: *reply
  /v1/hosts/{host}/programs:
    parameters: *on_host
    get:
      operationId: programs
      summary: Tells `vplc deploy` what a host runs, as the one entry of `values`
      responses: *reply
  /v1/hosts/{host}/description:
    parameters: *on_host
    get:
      operationId: description
      summary: The description that a host was started from, or "" once a revision has replaced it
      responses: *reply
  /v1/hosts/{host}/revision:
    parameters: *on_host
    put:
      operationId: prepare
      summary: Has a host compile the newest revision, whose number is the body
      parameters: *change
      requestBody: *text
      responses: *reply
  /v1/hosts/{host}/tokens:
    parameters: *on_host
    put:
      operationId: tokens
      summary: For `vplc token` and other hosts. Merges a list of named tokens into the host's
      requestBody: *text
      responses: *reply
  /v1/hosts/{host}/revocations:
    parameters: *on_host
    get:
      operationId: revocations
      summary: Each of `values` has the digest of a revoked deployer's token, and then its signatures that stay good
      responses: *reply
  /v1/hosts/{host}/submission:
    parameters: *on_host
    put:
      operationId: record
      summary: For `vplc deploy` with a named token. Signs, stores and takes up the revision that the body names
      parameters: *change
      requestBody: *text
      responses: *reply
  /v1/hosts/{host}/hold:
    parameters: *on_host
    put:
      operationId: hold
      summary: For `vplc stop` with a named token. Has the next run begin stopped, of the controller that the body names
      parameters: *change
      requestBody: *text
      responses: *reply
  /v1/hosts/{host}/keep-hold:
    parameters: *on_host
    put:
      operationId: keep-hold
      summary: For `vplc stop`. Saves a hold on this host's disk. The body is the hold's number, a space and the controller's name
      parameters: *change
      requestBody: *text
      responses: *reply
  /v1/controllers/{controller}/revision:
    parameters: *on_controller
    put:
      operationId: deploy
      summary: Changes a controller to its program in the newest revision, whose number is the body
      parameters: *change
      requestBody: *text
      responses: *reply

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: operate.token from the plant's keys folder, read.token for GET only, or a named token
  responses:
    Failure:
      description: >
        400 bad_input, 401 or 403 denied, 409 refused, 429 busy, 503 unavailable, 500 or 504 unknown.
        Only after `unknown` may a change have been made. Repeat it with its id.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Reply"}
  schemas:
    Event:
      type: object
      required: [time, id, level, event, message]
      properties:
        time: {type: string, format: date-time}
        id: {type: string, description: The same on every host}
        level: {enum: [info, warning, alarm]}
        event: {type: string}
        message: {type: string, description: "It reads on from the controller's name, or else the host's"}
        controller: {type: string}
        host: {type: string}
        from: {type: string, description: The host that had the controller before}
        couplers: {type: array, items: {type: string}}
        revision: {type: integer}
        cycle: {type: integer}
        capture: {type: string, description: The id of the scans that are kept of it}
        user: {type: string}
        tag: {type: string}
        value: {type: string}
        repeats: {type: integer, description: So many more like it were folded into this one}
        controllers: {type: array, items: {type: string}, description: "Of a group, the first 30"}
        hosts: {type: array, items: {type: string}, description: "Of a group, the first 30"}
        captures: {type: array, items: {type: string}, description: "Of a group, the id of the first capture of each of `controllers` that has one"}
        total: {type: integer, description: How many controllers or hosts a group has}
    Scans:
      type: object
      required: [period_ms, shortened, missing, cycles, times_us, programs, tags]
      properties:
        id: {type: string, description: This and the next four are only for a saved capture}
        cause: &cause {enum: [trip, fault, condition, request]}
        detail: &detail {type: string, description: "The condition, or who asked"}
        cycle: &cycle_of_cause {type: integer, description: The scan of the cause}
        time: {type: string, format: date-time}
        period_ms: {type: number}
        shortened: {type: boolean, description: The controller changes too much for the whole time}
        missing: {type: integer, description: Scans between the first and the last that no host has}
        warnings: {type: array, items: {type: string}, description: "Only if a saved capture lacks its cause, or is short while a host is silent"}
        stale_ms: {type: number, description: "The age of the newest scan, only if the last scans were asked for and no host that answers has current ones"}
        cycles: {type: array, items: {type: integer}}
        times_us: {type: array, items: {type: integer}, description: Microseconds since 1970}
        programs: &changes_by_scan
          type: array
          description: Each is a place in `cycles`, and the text from there on, or null
          items: {type: array, minItems: 2, maxItems: 2, items: {}}
        tags:
          type: array
          items:
            type: object
            required: [name, type, changes]
            properties:
              name: {type: string}
              type: {type: string}
              problem: {type: string, description: Why no scan has such a variable}
              changes: *changes_by_scan
    Captures:
      type: object
      required: [captures, conditions, problems, signals, all_signals]
      properties:
        captures:
          type: array
          items:
            type: object
            required: [id, cause, detail, cycle, time, first, last]
            properties:
              id: {type: string}
              cause: *cause
              detail: *detail
              cycle: *cycle_of_cause
              time: {type: string, format: date-time}
              first: {type: integer}
              last: {type: integer}
        conditions: {type: array, items: {type: string}}
        problems: {type: array, items: {type: string}}
        signals:
          type: array
          description: The BOOLs that have changed, the last to change first. Those that change all the time come last
          items:
            type: object
            required: [tag, changes]
            properties:
              tag: {type: string}
              changes:
                type: array
                description: The last four, oldest first
                items:
                  type: object
                  required: [cycle, time, value]
                  properties:
                    cycle: {type: integer}
                    time: {type: string, format: date-time}
                    value: {type: boolean}
        all_signals: {type: boolean, description: False if the program has more BOOLs than are followed}
    Reply:
      type: object
      required: [result]
      properties:
        result: {enum: [done, bad_input, denied, refused, busy, unavailable, unknown]}
        message: {type: string, description: "Why not, or what was done"}
        values: &texts {type: array, items: {type: string}}
        tags: {type: array, items: {$ref: "#/components/schemas/Tag"}}
        id: {type: string, description: What to repeat a change with}
        epoch: &count {type: integer, minimum: 0}
        cycle: *count
        copies: {type: integer, description: How many copies hold that scan}
        forgotten: {type: boolean, description: "The repeat came too late to be told from a new change, and was not made"}
        lacks_receipt: {type: boolean, description: "The controller has a third host, but no third disk has confirmed this change yet"}
        unseen: {type: boolean, description: "The write was made, but some task may not see its press. Look at the machine, and press again with a new id"}
        unsaved: {type: boolean, description: "The stop, write or restore is in effect, but too few disks have it. Of a shutdown: the host's disk takes no writes"}
        overtaken: {type: boolean, description: "A stop may have been given after this start or resume, and stands"}
        not_lost: {type: boolean, description: A restart found nothing to do}
        ask: {type: integer, description: Used between hosts}
        settled: {type: boolean, description: Used between hosts}
        clock: {type: integer, description: Used between hosts}
        ticket: {type: integer, description: Used between hosts}
        passed: {type: boolean, description: Used between hosts}
        was_stopping: {type: boolean, description: "Of a shutdown: the host was on its way out already"}
        stop:
          type: object
          description: Of a write that has made a stop. It tells a client's queue whether another client's stop came between its own
          properties:
            mark: {type: integer, description: Names this stop}
            follows: {type: integer, description: Names the stop before it}
            age: {type: integer, description: That stop is at least so many ns ago}
        marked_for: {type: integer, description: Used between hosts}
        stopped_for: {type: integer, description: "With an id: the stop or fault that it may end is at least so many nanoseconds old"}
    Tag:
      type: object
      required: [name, type, retained, writable, constant]
      properties:
        name: {type: string}
        type: {type: string}
        retained: {type: boolean}
        writable: {type: boolean}
        constant: {type: boolean}
    Status:
      type: object
      required: [hosts, controllers]
      properties:
        hosts: {type: array, items: {$ref: "#/components/schemas/Host"}}
        controllers: {type: array, items: {$ref: "#/components/schemas/Controller"}}
        silent_fields: {type: array, items: {type: string}, description: The fields of which no coupler answers}
        plant: {type: string, description: Overview only}
        description: {type: string, description: Overview only. The name of its file}
        demo: {type: boolean, description: Overview only. Hosts may be killed}
    Host:
      type: object
      required: [name, rack, up, pid]
      properties:
        name: {type: string}
        rack: {type: string}
        up: {type: boolean}
        pid: {type: [integer, "null"]}
        draining: {type: boolean}
        alarms: *texts
        release: &release {type: string, description: The version of vplc that it runs}
        send_errors: &refused {type: integer, description: Datagrams that the kernel would not send}
        overflows: &dropped {type: integer, description: Datagrams that found a receive buffer full}
        networks: &networks
          type: array
          description: Only with two networks
          items:
            type: object
            properties:
              name: {type: string, enum: [a, b]}
              paths_up: {type: integer, description: Hosts and segments that answer on it}
              paths_down: {type: array, items: {type: string}, description: Those that answer only on the other}
              probes_lost: {type: integer, description: Probes that were answered only on the other}
        unasked: {type: boolean, description: "It is not up, but may be running out of reach"}
        address: {type: string, description: Overview only}
        other_address: {type: string, description: "Overview only, in a plant with two networks"}
        cores: {type: integer, description: Overview only}
    Controller:
      type: object
      required: [name, line, period_ms, state, primary, standby, standbys, standbys_wanted, epoch, cycle]
      properties:
        name: {type: string}
        line: {type: string}
        period_ms: {type: number}
        state: {enum: [starting, protected, degraded, faulted, stopped, lost, refused, unknown]}
        primary: {type: [string, "null"]}
        standby: {type: [string, "null"], description: The first of standbys}
        standbys: {type: array, items: {type: string}, description: The hosts of the standbys that are in sync}
        standbys_wanted: {type: integer, description: How many it has when all is well}
        epoch: *count
        cycle: *count
        fault: {type: string}
        silent_couplers: *texts
        silent_links: {type: array, items: {type: string}, description: The controllers whose links to it are not valid}
        stand_ins: {type: object, additionalProperties: {type: string}, description: "By each host that healing has taken a seat from, the host that has it now, or an empty name"}
        halts:
          type: array
          description: Every reason why the program does not run. The last three end by themselves
          items: {type: string, enum: [operator, fault, inputs, link, standby]}
        lacks_inputs: {type: boolean, description: The program waits for a silent coupler or link}
        seats_changing: {type: boolean, description: "It has yet to take in a host, or to let one go"}
        lacks_witness: {type: boolean, description: "Neither a coupler nor a third host would let its standby take over, so it is not protected"}
        stop_on_one_disk: {type: boolean, description: "An operator has stopped it, and no second disk is known to have that"}
        stops_with_rack: {type: string, description: "A rack that has all its copies, or a copy and most of its witnesses, though it has hosts in racks enough"}
        outputs_unknown: {type: boolean, description: A silent Modbus device may have outputs on}
        locked_couplers: *texts
        maybe_locked_couplers: {type: array, items: {type: string}, description: "Safe, in too few scans to tell whether they are locked"}
        unasked: {type: array, items: {type: string}, description: "If unknown, the hosts that may run it"}
        restarts_by_itself: {type: boolean, description: "Its after_power_loss is restart, so it may run again at any moment while it is lost"}
        awaited: {type: array, items: {type: string}, description: "If unknown, the hosts that are down or starting, and may start it by themselves"}
        stranded: {type: array, items: {type: string}, description: "The hosts that may go on with it by themselves once they reach its couplers and hosts"}
        forces: *count
        field: {type: string, description: Overview only}
        edition: {type: string, description: "Overview only. It changes when the primary's program does"}
        unconfirmed_couplers: {type: array, items: {type: string}, description: "Overview only. While the program does not run, those with outputs that have not confirmed their safe values"}
        model: {type: string, description: Overview only}
        scan_ns: &total
          type: integer
          description: The primary's total since its host started. Left out if 0, and from /v1/status
        tripped_lately: {type: boolean, description: "Only in /v1/overview: the history has a trip in the last 15 s"}
        late_gaps: *total
        trips: *total
        changes: *total
    HostReport:
      type: object
      required: [pid, draining, vacated, counters, alarms, seats]
      properties:
        pid: {type: integer}
        draining: {type: boolean}
        vacated: {type: boolean}
        claims_turn: {type: boolean, description: "It was told to stop, and is about to"}
        alarms: *texts
        send_errors: *refused
        networks: *networks
        overflows: *dropped
        revision: {type: integer, description: The newest revision that the host has taken up}
        release: *release
        level: {type: integer, description: "The plant's level, as this host knows it. 8 is that of release 0.8"}
        newest_level: {type: integer, description: The highest level that its release can follow}
        protocol: {type: integer, description: Hosts pair only if theirs is the same}
        counters:
          type: object
          properties:
            scans: *count
            degraded_scans: *count
            missed_periods: *count
            datagrams_sent: *count
            replication_bytes: *count
            received: {type: array, items: *count, description: "Accepted, malformed, forged, replayed"}
            milestones: {type: array, items: *count, description: For drills. Prefer /metrics}
        work: {type: object, description: "For drills: where the CPU time of a host that records has gone"}
        seats: {type: array, items: {$ref: "#/components/schemas/Copy"}}
        editions: {type: array, items: {type: integer}, description: The ids of the programs that it has}
        behind: {type: boolean, description: "It lacks the revision that the plant runs, and starts no program"}
        refused: {type: array, items: {type: array}, description: "Pairs of a controller's id, and why its stored program is refused"}
        disk_damaged: {type: boolean, description: Its stored state was damaged when it started}
        disk_new_ms: {type: integer, description: "If it started with no stored state, how long ago"}
        disk_new_for: {type: array, items: {type: integer}, description: "If so, the ids of its controllers that have had no clean start since"}
        key_id: {type: string, description: Equal on hosts that have the same host.key}
        start_awaits: {type: array, items: {}, description: Used between hosts}
        revision_id: {type: string, description: Tells its revision from others of that number}
        description_id: {type: string, description: 'Until the first deploy, equal on hosts that go by the same description'}
        key_step: {type: integer, description: 'From 1 to 3 while `vplc rekey` replaces the key'}
        spare_key_id: {type: string, description: The other key that it takes meanwhile}
        old_key_ms:
          type: array
          description: Pairs of a controller's id and the age of its couplers' last use of the old key. After step 3 it is 0 while they take that key
        vacant:
          type: array
          description: The seats that hold no copy
          items:
            type: object
            properties:
              controller: {type: integer}
              has_copy: {type: boolean, description: It still has one that has lost touch}
              scan_ns: *total
              late_gaps: *total
              trips: *total
              changes: *total
    Copy:
      type: object
      required: [controller, role, epoch, cycle, owner, state, standby]
      properties:
        level: {type: integer, description: The level in force for this controller}
        controller: {type: integer, description: A hash of its name}
        role: {enum: [starting, lost, learner, standby, claimant, owner], description: "One seat's view. Only the controller's `state` says whether it is lost"}
        epoch: *count
        cycle: *count
        owner: &seat {type: integer, description: "A place among the controller's hosts, or 255"}
        standby: *seat
        second_standby: *seat
        members: {type: integer, description: "From the owner: a bit for each standby's place, in sync or not"}
        stranded: {type: boolean, description: "If lost: it may go on once silent couplers answer. If a learner: it may still take over"}
        misses_seats: {type: boolean, description: "If lost: it has not had every seat's word that nothing runs there"}
        claims: {type: boolean, description: "If lost: its copy is stuck in a takeover"}
        awaited_witnesses: {type: integer, description: "If lost: a bit for each place whose vote may let it go on"}
        awaited_copies: {type: integer, description: "If lost: the places whose copies together may let it go on"}
        witnesses: {type: integer, description: "From the owner: a bit for each place that votes instead of couplers"}
        lacks_witness: {type: boolean, description: "From the owner: its only voter is on the host of a copy"}
        state: {enum: [starting, protected, degraded, faulted, stopped]}
        fault: {type: string}
        silent_couplers: *texts
        silent_links: {type: array, items: {type: string}, description: The controllers whose links to it are not valid}
        stand_ins: {type: object, additionalProperties: {type: string}, description: "By each host that healing has taken a seat from, the host that has it now, or an empty name"}
        halts:
          type: array
          description: Every reason why the program does not run. The last three end by themselves
          items: {type: string, enum: [operator, fault, inputs, link, standby]}
        lacks_inputs: {type: boolean, description: The program waits for a silent coupler or link}
        outputs_unknown: {type: boolean, description: A silent Modbus device may have outputs on}
        may_be_deposed: {type: boolean, description: "From the owner: it hears no majority of its voters, so another copy may have taken over"}
        owes_removed: {type: boolean, description: It still tries to send safe values to a device that a deploy has removed}
        locked_couplers: *texts
        maybe_locked_couplers: *texts
        unconfirmed_couplers: *texts
        stands_still: {type: boolean, description: "Its scan thread is over 0.6 s and a period behind, so the rest may no longer be so"}
        period_ns: {type: integer, description: The period that it runs at or would start with}
        edition: {type: integer, description: "From the owner: the id of the program that runs"}
        counted: {type: integer, description: "From the owner: a bit for each seat that counts in the controller's majorities"}
        seats_changing: {type: boolean, description: "From the owner: a seat is coming or going"}
        seats_to_change: {type: boolean, description: "From the owner: other seats are to count than those that do"}
        writes_unsaved: {type: boolean, description: "From the owner: its disk may lack a confirmed write, or with three hosts or more no standby has saved one"}
        forces: *count
        scan_ns: *total
        late_gaps: *total
        trips: *total
        changes: *total
    Seat:
      type: object
      required: [primary, gaps, gap_edges_percent, gap_limit_percent, longest_gap_ns, couplers]
      properties:
        primary: {type: boolean}
        gaps: {type: array, items: *count, description: "One count for each edge, and one beyond"}
        gap_edges_percent: {type: array, items: *count, description: "Upper edges, in % of the period"}
        gap_limit_percent: *count
        longest_gap_ns: *count
        couplers:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              address: {type: string}
              input_bytes: *count
              output_bytes: *count
              watchdog_ms: {type: number}
              heard: {type: boolean}
              locked: {type: boolean}
