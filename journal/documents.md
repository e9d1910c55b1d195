# Decoding users' YAML and JSON

## Problem

With goccy/go-yaml, a topology of nested merges never finished and 60 KB of brackets took 1.4 GiB (both
from a field report). `&c 0200` read as 128, because our correction of scalars did not look behind
anchors. Overriding a merged key was a "duplicate key", and `capacity_mbps: 1,000` gave an unrelated
message. `encoding/json` let the last of two equal keys win, in files and in request bodies.

## YAML

| Option | Result |
| --- | --- |
| More corrections of goccy's syntax tree | Not built. The memory goes while it parses, before we have a tree |
| go.yaml.in/yaml v4 with its own decoder | Not built. It needs `yaml` tags beside the `json` ones, and types a scalar by its spelling |
| Its parser, and a decoder that follows the destination's type | Chosen. It bounds the depth while it scans, and a new field needs no code |

The library's alias limit applies only inside its own decoder, so one walk counts the expanded nodes
first. The topology tests, with five such files, take 0.3 s together.

The parser refuses `%YAML 1.2`, which the old one accepted; a test of file variants found that.

107 generated variants of two topologies and a workload gave no misread and no crash. Two changes came
from them: a syntax error now quotes the text at its position (a tab was "a character that cannot start
any token"), and an empty workload is an error instead of a successful run of nothing.

## JSON

Checking for repeated keys ahead of `encoding/json` would miss `rate_mbps` beside `RATE_MBPS`, which that
package also merges. The mirror of `encoding/json/v2` finds both in one call, and refuses invalid UTF-8
instead of replacing it. The standard package can replace it with Go 1.27.
