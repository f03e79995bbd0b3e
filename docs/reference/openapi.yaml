openapi: 3.0.3
info:
  title: Ferry
  version: "1"
  description: |
    Any controller answers for the whole fleet. A 4xx changes nothing. A 503 means that a cell has
    no leader or that the store is out of reach: the request may or may not have taken effect, and
    is safe to repeat, here or at another controller (give each change an Idempotency-Key). The one
    exception: if two jobs race for hosts in several cells, the loser may be left behind as cancelled,
    and so may the part of a job that an earlier 503 had started, if its repeat is refused.
    A request that may have been overtaken by a later one also gets a 503 (controller.md, Late requests).
    A 503 with `busy` has surely not taken effect: wait for its Retry-After, and send it again (controller.md, Overload).
    A change whose body has a key that its route does not take gets a 400.
    Times are Unix seconds. A field that does not apply is left out.
security:
  - token: []

paths:
  /v1/status:
    get:
      summary: The fleet at a glance. Answers even while cells have no leader, and then omits their counts.
      responses:
        "200": {description: The fleet, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys:
    get:
      summary: What this controller, and each host that has called it, last held in its key folder. Keys are named by their SHA-256.
      responses:
        "200":
          description: The members
          content:
            application/json:
              schema:
                type: object
                properties:
                  items:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string, description: "As in its certificate, such as `host:h1`"}
                        key: {type: string, description: What a revocation names}
                        authorities: {type: array, items: {type: string}, description: "Those that it trusts, the oldest first"}
                        signed_by: {type: string}
                        expires_at: {type: number}
                        age_s: {type: number, description: How old this is}
        default: {$ref: "#/components/responses/Error"}

  /v1/rules:
    get:
      summary: This controller's disruption budgets and migration policies, as in its rules file
      responses:
        "200":
          description: The rules
          content:
            application/json:
              schema:
                type: object
                properties:
                  budgets: {type: array, items: {type: object}}
                  policies: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}

  /v1/hosts:
    get:
      summary: Hosts, by name
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/cell"
        - $ref: "#/components/parameters/state"
        - {name: rack, in: query, schema: {type: string}}
        - {name: selector, in: query, description: "By labels, as in `tier=db,!gpu`", schema: {type: string}}
        - {name: job, in: query, description: "Those whose latest job this is, each with `in_job`", schema: {type: string}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Host"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/readiness:
    get:
      summary: Hosts, by name, each with its `readiness` (readiness.md). It changes nothing.
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/cell"
        - {name: rack, in: query, schema: {type: string}}
        - {name: selector, in: query, description: "By the hosts' labels", schema: {type: string}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Host"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: One host
      description: "It is called safe to reboot only if it has said so since this request came, which may take 3.5 s to find out. Reboot on this answer alone. A list asks only the hosts that are `patching`, and calls none of those safe that has not answered in half a second."
      responses: &host
        "200": {description: The host, content: {application/json: {schema: {$ref: "#/components/schemas/Host"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{id}/cordon:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Give the host no new guests until it is uncordoned, even after a reboot
      requestBody: {content: {application/json: {schema: {type: object, properties: {reason: {type: string, maxLength: 200}}}}}}
      responses: *host
  /v1/hosts/{id}/retry:
    parameters: [{$ref: "#/components/parameters/id"}]
    post: {summary: Have the rolling job patch this failed host again, responses: *host}
  /v1/hosts/{id}/skip:
    parameters: [{$ref: "#/components/parameters/id"}]
    post: {summary: Have the rolling job go on without this host, responses: *host}
  /v1/hosts/{id}/uncordon:
    parameters: [{$ref: "#/components/parameters/id"}]
    post: {summary: "Put the host back in service, also after a drain or a declared death", responses: *host}
  /v1/hosts/{id}/patched:
    parameters: [{$ref: "#/components/parameters/id"}]
    post: {summary: Tell a rolling job that this host's patch is done, responses: *host}
  /v1/hosts/{id}/declare-dead:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Declare that the host's memory is gone for good. Guests that depend on it become lost.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                incarnation: {type: string, description: The boot that is dead; by default the last one seen}
      responses: *host

  /v1/vms:
    get:
      summary: Guests, by name. Guests that share a name share a page, even past the limit.
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/cell"
        - $ref: "#/components/parameters/state"
        - {name: host, in: query, schema: {type: string}}
        - {name: selector, in: query, description: "By labels, as in `tier=db,!gpu`", schema: {type: string}}
        - {name: job, in: query, description: "Those for which a move of this job has ended, each with `in_job`", schema: {type: string}}
        - {name: vm, in: query, description: A name or a uid, schema: {type: string}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Vm"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Create a guest. Poll it until it is running. The same request again is harmless; any other for that name gets 409.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/VmRequest"}}}
      responses:
        "201": {description: The guest, content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/enrolments:
    post:
      summary: >-
        Enrol hosts' running domains where they are (hypervisor.md). It needs an admin's token, and may be repeated.
        Each request does one page of hosts. Poll each new guest until it is `running`, or `failed` with its host's reason.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [hosts]
              properties:
                hosts: {type: string, description: "A host, a rack, or `all`"}
                selector: {type: string, description: Only those of them whose labels match}
                domains: {type: string, description: "Only domains whose names match this pattern, such as `web-*`"}
                labels: {type: array, items: {type: string}, description: "For the new guests, as KEY=VALUE"}
                anti_affinity: {type: string, description: The new guests' group}
                owners_stay: {type: boolean, description: "These hosts' libvirt never changes a disk's owner, so no disk needs an ACL"}
                dry_run: {type: boolean, description: Only say what would become of each domain}
                after: {type: string, description: "The last answer's `next`"}
      responses:
        "200":
          description: An item for each domain that Ferry did not know, and for each host that can't tell whether it has any
          content:
            application/json:
              schema:
                type: object
                required: [items]
                properties:
                  next: {type: string, description: Absent on the last page}
                  items:
                    type: array
                    items:
                      type: object
                      required: [host]
                      properties:
                        host: {type: string}
                        domain: {type: string}
                        vm: {$ref: "#/components/schemas/Vm"}
                        error: {type: string, description: "Why no guest was made or would be, or why that is not known"}
                        checked: {type: boolean, description: "In a dry run: its host has inspected it"}
                        warnings: {type: array, items: {type: string}, description: "In a dry run: why it could not move once enrolled, or why its last enrolment failed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: One guest. Wherever a guest is named, its uid will do, and a name that several guests have gets 409. A change by name gets 503 while any cell is silent.
      responses:
        "200": {description: The guest, content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Destroy a guest, or what is kept of a lost one. Poll it until it answers 404.
      description: The path must give its `uid`. A name is refused with 422, because a delayed request could reach a later guest of that name.
      responses:
        "202": {description: Accepted, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{id}/settle:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: End a guest's `conflict`, by saying whose claim is true. It destroys nothing that can run, and needs an admin's token.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [host], properties: {host: {type: string}}}}}
      responses:
        "200": {description: The guest, content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{id}/release:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Leave a running real VM to plain libvirt. It needs an admin's token.
      description: Poll the guest while it is `releasing`. It is then `released`, or has a `release_failure`. If neither, its leader has changed, so ask again.
      responses:
        "202": {description: The guest, content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{id}/labels:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Change a guest's labels. Refused while it moves.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                set: {type: array, items: {type: string}, description: Each is KEY=VALUE}
                remove: {type: array, items: {type: string}, description: Keys}
      responses:
        "200": {description: The guest, content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/vms/{id}/verify:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Have the guest's host replay it. Poll the guest until its `verification` is not pending.
      responses:
        "202": {description: The guest, content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/migrations:
    get:
      summary: Migrations in flight and those that ended lately, by id
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/partial"
        - $ref: "#/components/parameters/cell"
        - $ref: "#/components/parameters/state"
        - {name: active, in: query, description: Only those that have not ended, schema: {type: boolean}}
        - {name: job, in: query, schema: {type: string}}
        - {name: vm, in: query, schema: {type: string}}
        - {name: host, in: query, description: Either end, schema: {type: string}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Migration"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/migrations/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: One migration, with its page map, missing ranges and timeline
      responses:
        "200": {description: The migration, content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/migrations/{id}/abort:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Abort a move. It is a 409 once the guest is handed over, and a handover under way may still complete
      responses:
        "202": {description: Asked for, content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/migrations/{id}/offer:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Read the XML of a move that has `awaits_approval_by`. It changes nothing, but has the VM's passwords, so it needs an admin's token or its source's.
      responses:
        "200": {description: With `domain` and `definition`, content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/migrations/{id}/approve:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Let such a move go on (hypervisor.md). It needs an admin's token or its source's.
      description: A change that the guest could see gets 422, and the move waits on. After a 409 the move may be going on or have ended, so read it.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                domain: {type: string, description: "The live XML for the destination; by default as it was offered"}
                definition: {type: string, description: "Likewise, for its next start"}
      responses:
        "202": {description: Approved, content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/migrations/{id}/refuse:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Abort such a move. Its job tries other hosts first.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                reason: {type: string, maxLength: 200}
                prefer: {type: array, items: {type: string}, description: "Hosts that would do. The job proposes another only if none of these can take the guest"}
      responses:
        "202": {description: Refused, content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    get:
      summary: Jobs, oldest first
      parameters:
        - {name: partial, in: query, description: Count cells with no leader as last seen instead of answering 503, schema: {type: boolean}}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/state"
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Start a job, or with `dry_run` only show its plan
      parameters:
        - name: Idempotency-Key
          in: header
          description: The same key and body give the same job again; another body gives 409. A job and its key are kept for at least 15 minutes after it has ended.
          schema: {type: string, maxLength: 128}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JobRequest"}}}
      responses:
        "200": {description: A dry run's plan, content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}}
        "201": {description: The job, content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: One job, with the guests that wait, by name, and the reason for each
      parameters:
        - {name: limit, in: query, description: "How many of those to list; by default all", schema: {type: integer, minimum: 1, maximum: 10000}}
        - $ref: "#/components/parameters/after"
      responses: &job
        "200": {description: The job, content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/history:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: The job's course, as far as this controller has seen it since it started
      responses:
        "200":
          description: Up to 600 samples, oldest first; a second apart, or more for a long job
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Sample"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/time:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: Where the job's time has gone. docs/guides/time.md explains it
      responses:
        "200": {description: The table, content: {application/json: {schema: {$ref: "#/components/schemas/JobTime"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/pause:
    parameters: [{$ref: "#/components/parameters/id"}]
    post: {summary: Start no more moves, responses: *job}
  /v1/jobs/{id}/resume:
    parameters: [{$ref: "#/components/parameters/id"}]
    post: {summary: Undo a pause, responses: *job}
  /v1/jobs/{id}/change:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Change a job's limits while it runs. A 0 lifts one. A new bandwidth applies to moves in flight too
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                max_in_flight: {type: integer}
                max_per_host: {type: integer}
                max_per_rack: {type: integer}
                max_hosts_down: {type: integer}
                max_hosts_down_per_rack: {type: integer}
                bandwidth_mbit: {type: integer}
                soak_s: {type: integer}
                patch_deadline_s: {type: integer}
                max_failed_hosts: {type: integer}
                not_before: {type: number}
                not_after: {type: number}
      responses: *job
  /v1/jobs/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/id"}]
    post: {summary: "Abort moves before handover, let the others finish, and end", responses: *job}

  /v1/events:
    get:
      summary: What happened, in one order that all controllers share. `kind=audit` is the audit trail.
      parameters:
        - $ref: "#/components/parameters/limit"
        - {name: after, in: query, description: "An event's id, or `start`; by default the newest `limit` events", schema: {type: string}}
        - {name: follow, in: query, description: "Stream one event a line, and an empty line each second", schema: {type: boolean}}
        - {name: kind, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/state"
        - {name: job, in: query, schema: {type: string}}
        - {name: migration, in: query, schema: {type: string}}
        - {name: vm, in: query, schema: {type: string}}
        - {name: host, in: query, schema: {type: string}}
      responses:
        "200":
          description: Events, oldest first
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                properties: {items: {type: array, items: {$ref: "#/components/schemas/Event"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get: {summary: The process answers, security: [], responses: {"200": {description: Alive}}}
  /readyz:
    get:
      summary: The store answers, and every cell has a leader
      security: []
      responses: {"200": {description: Ready}, "503": {description: "Not ready, and why"}}
  /metrics:
    get: {summary: "This controller, and the cells that it leads, for Prometheus", responses: {"200": {description: Metrics}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A viewer may GET and ask for a job's dry run. Only an admin may create or enrol a real VM, delete a guest, settle a conflict or declare a host dead."}
  parameters:
    id: {name: id, in: path, required: true, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 500}}
    after: {name: after, in: query, description: The last page's `next`, schema: {type: string}}
    partial: {name: partial, in: query, description: Leave out cells with no leader instead of answering 503, schema: {type: boolean}}
    cell: {name: cell, in: query, schema: {type: string}}
    state: {name: state, in: query, description: One state or several joined by commas, schema: {type: string}}
  responses:
    Error:
      description: "400 malformed, 401 no token, 403 too low a role, 404, 405, 409 not in this state, 413, 422 can't be done, 503"
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}, busy: {type: boolean, description: "With 503: the controller has too many changes, and did not begin this one"}}}

  schemas:
    Page:
      type: object
      required: [items]
      properties:
        next: {type: string, description: Present if there is more; pass it as `after`}
        unavailable_cells: {type: array, items: {type: string}}
        unheard_hosts: {type: array, items: {type: string}, description: "In a list of guests or moves: hosts that have not been heard since the store was made or restored, so that the list may lack theirs. Every page has them all"}
        undecided_hosts: {type: array, items: {type: string}, description: "Hosts that `selector` leaves out only because they have never been heard, so that their labels are not known. Every page has them all"}
    Counts: {type: object, description: "`total`, and a count for each state that occurs", additionalProperties: {type: integer}}
    Status:
      type: object
      required: [controller, role, time, store_reachable, cells, hosts, vms, migrations]
      properties:
        controller: {type: string, description: The one that answered}
        role: {type: string, enum: [viewer, operator, admin], description: What the caller's token may do}
        time: {type: number}
        store_reachable: {type: boolean}
        controllers: {type: array, items: {type: string}, description: Those alive}
        settings:
          type: object
          description: This controller's options that a plan needs, under an inventory's keys
          properties:
            fleet_max_in_flight: {type: integer}
            default_mode: {type: string, enum: [postcopy, hybrid]}
            whole_handover_ms: {type: integer}
            patch_time_limit_s: {type: integer, description: 0 if it has no patch command}
        cells:
          type: array
          items:
            type: object
            required: [id, available]
            properties:
              id: {type: string}
              available: {type: boolean}
              leader: {type: string}
              term: {type: integer}
              hosts: {type: integer}
        hosts: {$ref: "#/components/schemas/Counts"}
        vms: {$ref: "#/components/schemas/Counts"}
        migrations: {$ref: "#/components/schemas/Counts"}
        concerns: {type: array, description: "All that needs attention, the worst first", items: {$ref: "#/components/schemas/Concern"}}
    Concern:
      type: object
      required: [kind, severity, title, advice, runbook, count, subjects, subjects_are]
      properties:
        kind: {type: string}
        place: {type: string, description: "A rack or a cell. With `kind`, it identifies the concern"}
        severity: {type: string, enum: [notice, warning, critical], description: "A notice may well clear by itself, and becomes one of the others if it lasts"}
        title: {type: string}
        detail: {type: string, description: "About the first subject, or the latest if there is a `detail_at`"}
        detail_at: {type: number, description: "When what `detail` tells of happened"}
        advice: {type: string}
        runbook: {type: string, description: The name of its section in the runbook}
        began_at: {type: number, description: When this controller first saw it}
        count: {type: integer}
        subjects: {type: array, items: {type: string}, description: The names of the first 20}
        subjects_are: {type: string, enum: [hosts, vms, jobs, cells, controllers, store members, webhooks, rules]}

    Host:
      type: object
      required: [id, rack, cell, state, reachable, safe_to_reboot, memory_mib, used_mib, vms]
      properties:
        in_job:
          type: object
          properties:
            result: {type: string, enum: [waiting, emptying, emptied, patching, patched, failed, skipped], description: How far the job got with it}
            level_before: {type: string}
            was_canary: {type: boolean}
            failure: {type: string}
        id: {type: string}
        rack: {type: string}
        cell: {type: string}
        state: {type: string, enum: [in_service, cordoned, draining, safe_to_reboot, patching, unreachable, dead, quarantined]}
        reachable: {type: boolean}
        safe_to_reboot: {type: boolean, description: "Its own agent says that it runs no domain and that no guest needs it, and admits no guest, through reboots, until it is opened"}
        patched: {type: boolean, description: A rolling job has finished with it}
        hypervisor: {type: string, description: "What runs real VMs here, or why nothing can. Absent if they are not turned on"}
        patch_level: {type: string}
        labels: {type: array, items: {type: string}, description: Each is `KEY=VALUE`}
        incarnation: {type: string}
        address: {type: string}
        fallback_address: {type: string, description: Its address on the fallback network}
        over_fallback: {type: boolean, description: It reaches the controllers only that way}
        memory_mib: {type: integer}
        used_mib: {type: integer, description: By its guests and its unknown domains}
        namesakes: {type: array, items: {type: string}, description: The VMs that it would refuse for another domain of their name}
        hypervisor_kind: {type: string, description: The same for hosts that offer the same to real VMs}
        hypervisor_details: {type: object, description: "Not in lists. What it offers, for `ferry inventory`; its keys may change"}
        readiness:
          type: object
          description: Only in /v1/readiness, and absent there if its cell's leader is too old to tell
          required: [vms]
          properties:
            vms: {type: integer, description: The guests and domains that were judged}
            findings:
              type: array
              items:
                type: object
                required: [reason, detail, advice, blocks]
                properties:
                  reason: {type: string, enum: [not_checked, host_unreachable, host_blocked, not_enrolled, enrolment_refused, disk_owners, enrolment_failed, unmovable, forbidden, storage_not_shared, no_host_can_run, hosts_refuse, would_be_split]}
                  vm: {type: string, description: Absent if it is about the host}
                  detail: {type: string}
                  advice: {type: string}
                  blocks: {type: boolean, description: Whether it keeps Ferry from emptying the host}
        unknown_domains:
          type: array
          description: The active domains of its libvirt that are not its guests, as last heard
          items: {type: object, required: [name, memory_mib], properties: {name: {type: string}, memory_mib: {type: integer}}}
        only_in_store: {type: boolean, description: "Only in the answer to a cordon, if the host is away or has not put that on its disk within a second. The cordon holds, and other hosts soon keep it for one that is away"}
        domains_in_doubt: {type: string, description: "Why `unknown_domains` may be incomplete"}
        pools:
          type: array
          description: "Its pools of local disks"
          items:
            type: object
            properties:
              name: {type: string}
              free_mib: {type: integer, description: "For disks that would arrive"}
              trouble: {type: string, description: "Why it takes no disk"}
        blocker: {type: string, description: "What keeps it from being empty, apart from its guests: unknown domains, a silent libvirt, an agent that can't tell, a disk that can't be written, or a lost guest's image"}
        vms: {type: integer, description: "Its images, or the guests on record if this leader has no report of it"}
        migrations_in: {type: integer}
        migrations_out: {type: integer}
        reason: {type: string, description: Why it is in this state}

    VmRequest:
      type: object
      description: A model needs `memory_mib`, and a real VM needs `domain`.
      required: [id]
      properties:
        id: {type: string}
        uid: {type: string, description: "Starts this real VM again after it has shut down, on any host of its cell. It keeps its uid, and the labels and placement that the request leaves out"}
        memory_mib: {type: integer, minimum: 1}
        vcpus: {type: integer, default: 1}
        host: {type: string, description: By default one with room}
        cell: {type: string}
        huge_pages: {type: boolean, default: true}
        disk_mib: {type: integer, description: "Gives a model a local disk of this size, which moves with it"}
        pool: {type: string, default: local, description: "The hosts' pool for that disk"}
        priority: {type: integer, default: 0}
        anti_affinity: {type: string}
        labels: {type: array, items: {type: string}, description: Each is `KEY=VALUE`}
        host_selector: {type: string, description: The hosts that it may be on}
        workload: {type: object, description: "The workload keys of scenario-format.md, and `seed`"}
        domain:
          type: string
          description: >-
            libvirt's XML for a real VM, in place of `memory_mib`, `vcpus` and `workload`. It needs an admin's token.
            XML with an `id` is that of an existing domain, which is enrolled and not booted (hypervisor.md).
    Vm:
      type: object
      required: [id, uid, cell, state, memory_mib, vcpus]
      properties:
        in_job:
          type: object
          properties:
            job: {type: string}
            moves: {type: integer}
            failed_moves: {type: integer, description: Aborted or lost}
            stall_s: {type: number}
            unmeasured_stall_s: {type: integer, description: "How much longer it may have stalled, in moves whose destinations have not given their last figures"}
            from: {type: string}
            to: {type: string}
            ended_at: {type: number}
        id: {type: string, description: "Its name, which is only a label"}
        uid: {type: string, description: "Unique, and the same for all of its life"}
        uuid: {type: string, description: "libvirt's, once its host has listed the domain"}
        released: {type: boolean, description: "It is `shut_down` only for Ferry: its VM was left running"}
        releasing: {type: boolean}
        release_failure: {type: string, description: Why its last release failed}
        name_conflict: {type: boolean, description: Another guest of its cell has the same name}
        only_in_store: {type: boolean, description: "Only in the answer to a change of labels, if its host is away or has not put them on its disk within a second. They hold, and other hosts soon keep them for one that is away"}
        moved_by: {type: array, items: {type: string}, description: "While it is lost or presumed lost: the latest jobs that had moved it"}
        no_hybrid: {type: string, description: "Why it can't move in hybrid mode, or empty if it can on any host. Absent if its host decides that"}
        foreign_qemu: {type: boolean, description: "It was enrolled as it ran, and is still in the QEMU that it had then"}
        disk_mib: {type: integer, description: "The room that its local disks need on another host, if it has any"}
        pool: {type: string, description: "That has its local disks"}
        enrolled: {type: boolean, description: "It is `stopped` only because its domain has yet to come under Ferry. That domain may well be running, and this needs no attention"}
        unmovable: {type: string, description: "Why it can't be moved, as its host last said"}
        cell: {type: string}
        host: {type: string, description: "Where it runs, or last ran"}
        state:
          type: string
          enum: [creating, running, migrating, stopped, unresponsive, shut_down, unknown, presumed_lost, lost, conflict, deleting, failed]
          description: >-
            `stopped` should be running, and its agent keeps trying; `unresponsive` does not answer its agent.
            `shut_down` powered itself off; its memory is freed, and it can be deleted or started again.
            `conflict`: hosts contradict each other about it, and it is left alone until it is settled.
            `presumed_lost` is a suspicion: its host is silent, only a restored backup names it, or its enrolment went before its domain was seen to come.
            `deleting` may wait for a silent host, which `reason` then names.
            `lost` is final, unless a host that was declared dead, or
            that the power probe called off, proves to be alive: if the guest can then still run, the
            loss is retracted with an event, and its migration is reopened.
        claims:
          type: array
          description: In a conflict, the hosts that claim it
          items: {type: object, required: [host, generation], properties: {host: {type: string}, generation: {type: integer}}}
        generation: {type: integer}
        memory_mib: {type: integer}
        vcpus: {type: integer}
        priority: {type: integer}
        anti_affinity: {type: string}
        labels: {type: array, items: {type: string}, description: Each is `KEY=VALUE`}
        host_selector: {type: string, description: The hosts that it may be on}
        policy: {type: string, description: The rule that applies to it}
        budgets: {type: array, items: {type: string}}
        machine:
          type: object
          description: Only a real VM has it
          properties:
            needs: {type: array, items: {type: string}, description: What a host must offer}
            cpu:
              type: object
              description: "A model, with some features more and some fewer. There are spaces between their names"
              properties: {model: {type: string}, with: {type: string}, without: {type: string}}
        suspended: {type: boolean, description: A real VM that was paused through libvirt}
        reboots: {type: integer, description: How often a real VM has rebooted itself}
        migration: {type: string, description: "The migration that is moving it, or that lost it"}
        reason: {type: string}
        verification:
          type: object
          required: [result]
          properties:
            result: {type: string, enum: [pending, verified, corrupt, unverified]}
            reason: {type: string}

    Migration:
      type: object
      required: [id, cell, vm, source, destination, state]
      properties:
        id: {type: string}
        cell: {type: string}
        job: {type: string}
        vm: {type: string}
        vm_uid: {type: string}
        vm_uuid: {type: string, description: "libvirt's, until the move has ended"}
        awaits_approval_by: {type: string, description: "The orchestrator that must now approve or refuse it"}
        domain: {type: string, description: Only in the answer to `offer`}
        definition: {type: string, description: Likewise}
        memory_mib: {type: integer}
        source: {type: string}
        source_rack: {type: string}
        destination: {type: string}
        destination_rack: {type: string}
        mode: {type: string, enum: [postcopy, hybrid]}
        whole: {type: boolean, description: "Its guest was handed over with every page, and so was never split"}
        why_not_hybrid: {type: string, description: "Why a move that named no mode is pure post-copy, though the default is hybrid"}
        state: {type: string, enum: [queued, preparing, handover, postcopy, paused, reconciling, completed, aborted, lost, ran_twice], description: "`ran_twice`: the guest has arrived whole, but something also resumed it on its source. A move that is `completed` changes to this if its source says so later"}
        presumed_lost: {type: boolean}
        source_unheard: {type: boolean, description: "It is `completed` on its destination's word alone, so it may yet change to `ran_twice`"}
        reason: {type: string, description: "Why it ended or waits, or that `state` may be out of date because its source can't be heard"}
        cause: {type: string, description: "The code of that reason, if it has one. causes.md lists them"}
        started_at: {type: number}
        ended_at: {type: number}
        copy_began_at: {type: number, description: "When its pre-copy began, which ends the waiting in `preparing`. Absent if the leader that planned it saw none"}
        copying_s: {type: number, description: "The time in which it had a path, and was free to send. This and the next five are absent until its source has reported them"}
        waiting_s: {type: number, description: The rest of its time so far}
        bytes_sent: {type: integer, description: Repeats included}
        bytes_per_s: {type: number, description: "`bytes_sent` over `copying_s`"}
        passes: {type: integer, description: "Of pre-copy, with the one under way"}
        writes_slowed_s: {type: number, description: "For how long a policy's `slow_disk_writes` has limited its guest. `stall_s` does not count it"}
        written_bytes_per_s: {type: number, description: "The mean rate at which its guest writes, judged by the copies that it has spoiled. Absent in post-copy mode"}
        epoch: {type: integer}
        pauses: {type: integer}
        paused_for_s: {type: number}
        network: {type: string, enum: [main, fallback], description: The network that carries it now}
        small_segments: {type: boolean, description: Large packets vanish on its path}
        forwarder: {type: string, description: "The third host that its pages go through, round a cut between its own two"}
        stuck_for_s: {type: number, description: 0 unless it has made no progress for 3 s}
        likely_cause: {type: string, description: Why it is stuck}
        figures_age_s: {type: number, description: "0 while the destination, which measures the stall and the pages, can be heard; otherwise how old those figures are. It is 0 once the move has ended"}
        blocked_vcpus: {type: integer, description: Absent while the figures are old}
        stall_s: {type: number, description: "The blackout, and the waits for pages averaged over the vCPUs, as last measured"}
        stall_at_most_s: {type: number, description: "`stall_s`, and all the time since in which the guest may have been blocked. After the move's end, that time counts until the destination has given its last figure"}
        stale_frames: {type: integer, description: Frames of an older epoch that its two ends have rejected}
        bandwidth_mbit: {type: integer, description: The cap in force; 0 is none}
        bytes_total: {type: integer, description: "An estimate of the non-zero bytes, or without huge_pages of the touched ones"}
        bytes_done: {type: integer, description: Absent while a new leader has no figure from the destination}
        pages_missing: {type: integer, description: Absent if the destination has not told it}
        page_map: {type: array, items: {type: integer}, description: "The image in up to 128 parts, each 0 to 255 held"}
        missing_ranges: {type: array, items: {type: integer}, description: "If lost: first page, count, first page, count, ..."}
        timeline: {type: array, items: {$ref: "#/components/schemas/Event"}}
        timeline_may_lag: {type: boolean, description: "The store did not answer in time, so the latest events may be missing"}

    JobRequest:
      type: object
      required: [kind]
      properties:
        kind: {type: string, enum: [migrate, evacuate, rolling]}
        vm: {type: string, description: For migrate}
        destination: {type: string, description: For migrate; by default the planner's choice}
        hosts: {type: array, items: {type: string}, description: "For evacuate and rolling: hosts, racks, or `all`"}
        mode: {type: string, enum: [postcopy, hybrid], description: "By default, the controllers' --default-mode, which is hybrid; a job that named none is shown with none. A guest whose writes can't all be seen then moves by pure post-copy"}
        max_in_flight: {type: integer, minimum: 1}
        max_per_host: {type: integer, minimum: 1}
        max_per_rack: {type: integer, minimum: 1, description: "Over a rack's uplink, each way"}
        patch_level: {type: string, description: "For rolling: a host counts as patched once it reports this"}
        max_hosts_down: {type: integer, minimum: 1, description: "If absent, what the window needs, up to 5% of the hosts"}
        max_hosts_down_per_rack: {type: integer, minimum: 1, description: "If absent, no limit"}
        bandwidth_mbit: {type: integer, minimum: 1, description: "A cap for each migration. Page faults count too, so a low one slows a busy guest while it is split"}
        whole_handover_ms: {type: integer, minimum: 0, maximum: 5000, description: "How long a stopped guest may wait for its last pages in hybrid mode, so as never to be split. 0 is never. By default, the controllers' --whole-handover-ms"}
        over_fallback: {type: boolean, description: Its moves may start over the fallback network}
        fill: {type: boolean, description: Start as many moves as the ceilings allow}
        dry_run: {type: boolean}
        selector: {type: string, description: Only those of `hosts` whose labels match}
        destination_selector: {type: string}
        urgent: {type: boolean, description: "For evacuate: go first, and take the hosts from any rolling job"}
        must_fit: {type: boolean, default: true, description: "Refuse with 422, unless every guest has a place"}
        not_before: {type: number, description: "It starts no move or patch before then. An evacuation closes its hosts at once, so that they gain no guests"}
        not_after: {type: number, description: "It halts then, and aborts its moves that have not handed over. A roll begins no patch that it expects to end later"}
        canary_hosts: {type: integer, default: 1, description: "For rolling, as are those below. docs/guides/rolls.md explains them"}
        soak_s: {type: integer, default: 600}
        patch_deadline_s: {type: integer, default: 3600}
        max_failed_hosts: {type: integer, default: 0, description: "The roll halts after more; -1 for never"}
    Waiting:
      type: array
      items:
        type: object
        required: [vm, reason]
        properties:
          vm: {type: string, description: "In a dry run it may be an unknown domain, or `*` for a host that can't be made safe to reboot yet"}
          host: {type: string}
          reason: {type: string}
          fits_nowhere: {type: boolean, description: "It waits for room, and not merely for its turn"}
    Plan:
      type: object
      required: [fits, moves, unplaced]
      properties:
        fits: {type: boolean}
        bytes_total: {type: integer}
        forecasts:
          type: array
          description: >
            One for each mode, if nothing breaks. The guests' own rates are not known, so they are taken to be the
            typical ones of planning.md, and a link of unknown speed to carry 10 Gbit/s.
          items:
            type: object
            properties:
              mode: {type: string, enum: [postcopy, hybrid]}
              bytes_sent: {type: integer}
              mean_move_s: {type: number}
              mean_split_s: {type: number}
              mean_stall_s: {type: number}
        moves:
          type: array
          items:
            type: object
            required: [vm, source, destination]
            properties:
              vm: {type: string}
              source: {type: string}
              destination: {type: string}
              mbit: {type: integer, description: "The most that its hosts' links and the job's cap allow"}
              why_not_hybrid: {type: string, description: "Why it can move only by post-copy. The forecast for hybrid mode counts it so"}
              disk_mib: {type: integer, description: "The room that its local disks need. `bytes_total` and the forecasts count them"}
              memory_mib: {type: integer}
        unplaced: {$ref: "#/components/schemas/Waiting"}
    Job:
      type: object
      required: [id, kind, state, request, created_at]
      properties:
        id: {type: string}
        kind: {type: string, enum: [migrate, evacuate, rolling]}
        state:
          type: string
          enum: [running, paused, halted, cancelling, cancelled, completed, failed]
          description: The last three are final. A job that has lost a guest, or left one sick, ends as `failed`. It does not complete while the host of a guest that it moved is silent.
        reason: {type: string}
        request: {$ref: "#/components/schemas/JobRequest"}
        first_request: {$ref: "#/components/schemas/JobRequest"}
        halted: {type: boolean, description: "It paused itself, for `reason`"}
        held: {type: string, description: "Why its patch is in doubt. No patch starts, and no guest goes to a host that has it"}
        resume_after: {type: string, description: What must be dealt with before it can be resumed}
        late: {type: boolean, description: Its time left runs past `not_after`}
        stuck: {type: boolean, description: It has made no progress for the controller's --stuck-after-s}
        canary:
          type: object
          properties:
            state: {type: string, enum: [patching, loading, soaking, passed, waiting]}
            hosts: {type: array, items: {type: string}}
            ahead: {type: array, items: {type: string}, description: "Those of `hosts` that are past `state`, which is that of the slowest kind of hardware"}
            soak_left_s: {type: number}
            soaked_empty: {type: boolean, description: "It passed with no guest, so the next cell tries a canary of its own."}
        failures:
          type: array
          items: {type: object, properties: {host: {type: string}, reason: {type: string}, skipped: {type: boolean}}}
        created_by: {type: string}
        created_at: {type: number}
        ended_at: {type: number}
        cells: {type: array, items: {type: string}}
        vms:
          type: object
          properties:
            total: {type: integer}
            waiting: {type: integer}
            moving: {type: integer}
            paused: {type: integer, description: Of those moving}
            moved: {type: integer, description: "At least once, so it never falls. Such a guest may also be lost, waiting or moving, and is only once in the total"}
            lost: {type: integer, description: "While it was unfinished: on its hosts, in its moves, or after them. If one is found again after the end, only `reason` says so"}
            sick: {type: integer, description: "Of the same guests, those that are stopped, unresponsive or presumed lost"}
        hosts:
          type: object
          properties: {total: {type: integer}, done: {type: integer}}
        bytes_total: {type: integer}
        bytes_done: {type: integer}
        bytes_lost: {type: integer, description: "The memory of the lost guests that it had yet to move, which `bytes_total` leaves out. Absent if there are none"}
        bytes_per_s: {type: number}
        time_left_s: {type: number, description: "By its speed of late; absent while it is not advancing"}
        stall_s: {type: number, description: Summed over its migrations so far}
        stall_at_most_s: {type: number, description: Likewise}
        vms_in_report: {type: integer, description: "The guests for which one of its moves has ended, whether or not they still exist"}
        was_restored: {type: boolean, description: "The store was restored while it ran, so its figures lack what it had done since the backup"}
        waiting: {$ref: "#/components/schemas/Waiting"}
        next: {type: string, description: Present if more guests wait; pass it as `after`}
    JobTime:
      type: object
      description: Moments are in seconds from the job's submission. An empty list is left out
      required: [job, job_s, has_ended, moves]
      properties:
        job: {type: string}
        job_s: {type: number}
        has_ended: {type: boolean}
        cells_left_out: {type: array, items: {type: string}, description: "Those that kept no times, or that have been removed or have forgotten the job"}
        phases:
          type: array
          items:
            type: object
            properties:
              kind: {type: string, enum: [began, emptied, back]}
              words: {type: string}
              hosts: {type: integer}
              done: {type: integer, description: Those of them that have reached it}
              half_s: {type: number, description: "Like the next two, it is absent until so many have"}
              nine_tenths_s: {type: number}
              last_s: {type: number}
        tail_s: {type: number, description: From 90% empty to the last}
        tail_share: {type: number, description: Of the time until the last was empty}
        moves:
          type: object
          properties:
            ended: {type: integer}
            aborted: {type: integer}
            for_each_guest: {type: number, description: Completed moves over moved guests}
            copying_at_once: {type: number, description: The mean}
            median_s: {type: number, description: "Of completed moves, from their planning to their end"}
            slowest_s: {type: number, description: 1% took longer}
            median_bytes_per_s: {type: number}
            slowest_bytes_per_s: {type: number, description: 10% were slower}
        emptying_at_once: {type: number, description: The mean number of hosts}
        doings:
          type: array
          description: What hosts did while they were being emptied. More kinds may come
          items:
            type: object
            properties:
              kind: {type: string, enum: [sending, wasted, paused, stopped, prepared, reserving, no_room, unordered, emptied, unwatched]}
              words: {type: string}
              seconds: {type: number}
              share: {type: number}
        slow_hosts:
          type: array
          description: "Up to ten, the costliest first"
          items:
            type: object
            properties:
              host: {type: string}
              rack: {type: string}
              way: {type: string, enum: [sends, receives]}
              bytes_per_s: {type: number, description: The most that it has been seen to carry}
              usual_bytes_per_s: {type: number}
              lost_s: {type: number}
              or_its_peer: {type: string, description: "The two had only each other, so either may be the slow one"}
        last_hosts:
          type: array
          description: Up to five. Those that are not empty come first
          items:
            type: object
            properties:
              host: {type: string}
              began_s: {type: number}
              empty_s: {type: number}
              bytes_moved: {type: integer}
              moves: {type: integer, description: That have ended}
              aborted: {type: integer}
              bytes_per_s: {type: number, description: While it was sending}
              why: {type: string, description: "What cost it the most time, beside the usual host"}
              why_s: {type: number}
        longest_moves:
          type: array
          description: "Up to five, by their time in copying and paused. Most figures are as in a Migration"
          items:
            type: object
            properties:
              id: {type: string}
              vm: {type: string}
              source: {type: string}
              destination: {type: string}
              state: {type: string}
              copying_s: {type: number}
              paused_s: {type: number, description: As far as the leader at its end had seen}
              waiting_s: {type: number, description: The rest}
              bytes_moved: {type: integer}
              bytes_sent: {type: integer}
              bytes_per_s: {type: number}
              passes: {type: integer}
              written_bytes_per_s: {type: number}
              why: {type: string}
              why_s: {type: number}
    Sample:
      type: object
      required: [time, bytes_done, stall_s, paused]
      properties:
        time: {type: number}
        bytes_done: {type: number}
        stall_s: {type: number}
        paused: {type: integer, description: The most migrations seen paused since the sample before}

    Event:
      type: object
      required: [id, time, kind, message]
      properties:
        id: {type: string}
        time: {type: number}
        kind: {type: string, enum: [concern, leader, host, vm, migration, job, notice, audit]}
        not_before: {type: number, description: "For a notice: the job moves this guest no sooner"}
        state: {type: string, description: "The state that its subject entered. For a concern, its severity, or `cleared`. For a guest, also `ran_twice`: it was resumed on the source of a move that completed. Or `command_failed`: its `--unmovable-command` failed. For a job of several cells, also `part_completed`, `part_failed` and `part_cancelled`: it has ended so in this cell"}
        concern: {$ref: "#/components/schemas/Concern"}
        message: {type: string}
        cell: {type: string}
        host: {type: string}
        vm_uid: {type: string}
        vm: {type: string}
        job: {type: string}
        migration: {type: string}
        destination: {type: string, description: "For a migration, whose source is `host`. The filter `host` matches either"}
        epoch: {type: integer}
        stale_frames: {type: integer, description: Frames of an old epoch that the migration had rejected by then}
        controller: {type: string}
        term: {type: integer}
        user: {type: string, description: "For audit: the token's name"}
