# Scoped tokens

## Problem

Any operator's token could read and delete every stream, so an affiliate could not be given one. A scope has to hold on
every route and in every text, also for routes that are added later, and under concurrent requests.

## Where the checks are

| Option | Result |
| --- | --- |
| Check each request in its HTTP handler | A label or a receiver can change between the check and the commit. Lineups would need each check again |
| Check the difference between the states before and after | Covers any request, but validation runs first and leaks: "the nearest site is ...", "... is not a receiver", and a repeated create confirms a guessed specification |
| Check in the decisions to create, update and delete one stream (chosen) | Runs on the state of the decision, again after a conflict, and for each step of a lineup |

The handlers only select what is read. A table gives each route a rule, a route without one refuses a scoped token, and two tests
fail for it. The same default applies to data: a patch of a shared stream may have only listed fields, a stream's document
copies only listed fields, and a text is shown only if its kind is listed.

## Texts

Replacing each word that is the id of a hidden stream was rejected before it was built: a deleted stream is no longer known, and
"and 30 more" still counts them. Refusals are instead written anew from their structured fields. Sites are replaced word by word,
but only in texts whose kind never names a stream. A site that has left the topology is not recognized in such a text.

The counts, conditions and alarms of a shared stream come from the ordinary views, on a copy of the stream with only the token's
receivers. That copy has the version of the whole stream, so it must not use the shared cache of verdicts.

## Events

An event has only the id of its stream. After a deletion nothing says whose that was, and another party can create the id again.

| Option | Result |
| --- | --- |
| Match the current stream of that id | Hides a deletion from its owner, and shows the events of an id's previous owner |
| Read the history's versions | An archive scan for each id in each poll. Deferred and short streams have no version |
| Store the names of the tokens that saw the stream | 200 names on each event of a national feed, and lost when a token is replaced |
| Store the selectors in use that matched (chosen) | One selector serves all affiliates of a feed. Nothing is stored without scoped tokens |

A stream that the token sees now also shows its events since its latest creation, so a new token is not blank.

A first version showed every event whose actor was the token. That names the hidden streams that move to make room for its request.

## max_mbps

It limits the sum at each instant, so consecutive bookings do not add up. A lock for each token would serialize its requests over
a whole commit. Instead the command's precondition repeats the check on the staged state, and matches only the streams that are
new since the decision. Of 40 concurrent creates of 1 Mbit/s under a limit of 5, exactly 5 succeed.

A token with selectors counts the streams in its scope, which needs no stored state and survives a replacement of the token. For a
token without selectors that would be the whole network, so a stream stores the names of those that have created or enlarged it.

## Blackouts

An affiliate may not resume its site on a shared stream, or remove a suspended one, because adding it again would end the
suspension. It therefore may not suspend it either, which it could not undo.

## Cost

CPU time in ms, from one run of `go test ./internal/control/admission -run XXX -bench Limits -benchtime 40x -cpu 2` for each
`-limit-streams`, on a busy AMD EPYC host. Repeated runs differ by about a fifth.

| Operation | 40 streams | 4,000 streams |
| --- | --- | --- |
| Create | 15.7 | 23 |
| Create under `max_mbps`, with every stream counted | 16.8 | 32; 51 while the check copied and sorted every charge |
| The dashboard's overview, shared by all tokens without a scope | 1.8 | 68 |
| The overview of one site, with a tenth of the streams | 1.3 | 21 |
| The same with all streams | 1.4 | 90 |
| Its newest 200 events | 0.03 | 1.9 to 3.7 |

A scoped overview is built for each request, so each open dashboard of a partner with 400 streams takes 2% of a core.
