version: "2"

run:
  timeout: 20m

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/palomar-broadcast/treecast]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Imports point downward: cli, emulation, daemon, the two planes, shared packages, api.
    depguard:
      rules:
        api:
          files:
            - "${base-path}/api/**"
            - "!$test"
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal, desc: api is the lowest layer}
            - {pkg: github.com/palomar-broadcast/treecast/client, desc: api is the lowest layer}
        shared:
          files:
            - "${base-path}/client/**"
            - "${base-path}/internal/**"
            - "!${base-path}/internal/cli/**"
            - "!${base-path}/internal/emulation/**"
            - "!${base-path}/internal/simulation/**"
            - "!${base-path}/internal/benchmark/**"
            - "!${base-path}/internal/daemon/**"
            - "!${base-path}/internal/doctor/**"
            - "!${base-path}/internal/control/**"
            - "!${base-path}/internal/dataplane/**"
            - "!$test"
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal/control, desc: shared packages are below both planes}
            - {pkg: github.com/palomar-broadcast/treecast/internal/dataplane, desc: shared packages are below both planes}
        production:
          files:
            - "${base-path}/client/**"
            - "${base-path}/internal/**"
            - "!${base-path}/internal/cli/**"
            - "!${base-path}/internal/emulation/**"
            - "!${base-path}/internal/simulation/**"
            - "!${base-path}/internal/benchmark/**"
            - "!$test"
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal/emulation, desc: it is a higher layer}
            - {pkg: github.com/palomar-broadcast/treecast/internal/simulation, desc: it is a higher layer}
            - {pkg: github.com/palomar-broadcast/treecast/internal/daemon, desc: it is a higher layer}
        commands:
          files:
            - "${base-path}/client/**"
            - "${base-path}/internal/**"
            - "!$test"
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal/cli, desc: only cmd/treecast imports the commands}
        control-plane:
          files:
            - "${base-path}/internal/control/**"
            - "!$test"
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal/dataplane, desc: the planes meet only in shared packages}
        data-plane:
          files:
            - "${base-path}/internal/dataplane/**"
            - "!$test"
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal/control, desc: the planes meet only in shared packages}
        gateway-inputs:
          files: ["${base-path}/internal/dataplane/gateway/input/**"]
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal/dataplane/gateway/output, desc: the two pipelines meet only in the package gateway}
        gateway-outputs:
          files: ["${base-path}/internal/dataplane/gateway/output/**"]
          deny:
            - {pkg: github.com/palomar-broadcast/treecast/internal/dataplane/gateway/input, desc: the two pipelines meet only in the package gateway}
        deterministic:
          files:
            - "${base-path}/internal/plan/**"
            - "${base-path}/internal/sealedtable/**"
            - "${base-path}/internal/control/tablefeed/**"
            - "${base-path}/internal/dataplane/tablesync/**"
            - "${base-path}/internal/control/state/**"
            - "${base-path}/internal/control/planner/**"
            - "${base-path}/internal/control/ledger/**"
            - "${base-path}/internal/control/coverage/**"
            - "${base-path}/internal/control/scope/**"
            - "${base-path}/internal/control/admission/**"
            - "${base-path}/internal/dataplane/forwarding/**"
            - "${base-path}/internal/dataplane/lease/**"
            - "${base-path}/internal/dataplane/link/**"
            - "${base-path}/internal/dataplane/linkmeter/**"
            - "${base-path}/internal/dataplane/restoration/**"
            - "${base-path}/internal/dataplane/scheduler/**"
            - "${base-path}/internal/dataplane/streamlog/**"
            - "${base-path}/internal/dataplane/wire/**"
            - "${base-path}/internal/dataplane/gcm/**"
            - "!$test"
          deny:
            - {pkg: net$, desc: this package runs in the simulation}
            - {pkg: net/http, desc: this package runs in the simulation}
            - {pkg: os, desc: this package runs in the simulation}
            - {pkg: crypto/rand, desc: this package runs in the simulation}
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: a deterministic package takes the time as an argument
        - pattern: ^rand\.(N|Int.*|Uint.*|.*Float.*|Perm|Shuffle)$
          msg: a deterministic package uses a seeded generator
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules, ^scratch/]
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(plan|topology|sealedtable|control/(state|tablefeed|planner|ledger|coverage|admission|verdict|alarm|certificate)|dataplane/(forwarding|lease|link|linkmeter|restoration|scheduler|streamlog|tablesync|wire))/
      - linters: [forbidigo, gocognit]
        path: _test\.go$

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
