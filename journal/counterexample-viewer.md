# The counterexample viewer

## Problem

The minimized trace of a mutation of the log at 13 replicas has 23 to 43 steps, each with several source
lines, changes and sends. As text, it does not show which node heard from which.

## Choices

The alternatives were rejected on paper, unless the table says that one was tried.

| Question | Chosen | Rejected |
|---|---|---|
| Where the data comes from | The replay records its steps as data, and both the text and the page are rendered from that | Parsing the text: it does not say which send a receive belongs to |
| Direction of time | Downwards, one row for each step with its text beside it. 15 columns then fit a window 1,366 pixels wide | To the right: no room for any text beside a step |
| Users' text | JSON in the page with `<` escaped, inserted only as text nodes, under a policy that forbids all loads | Escaping at each use in a template, where one omission is enough |
| Source text | Read from disk when the page is written, with a mutation's patched files first | `include_str!` in the macro, which would put the source into every node executable |
| Messages that never arrive | Drawn only for the selected step | Always: a multicast to 13 replicas of which 7 matter adds 6 arrows that lead nowhere |
| A replay that diverges | Leaves the existing page | Overwriting it: after the fix, the picture of the bug would be gone |

## What the screenshots changed

| Seen in the first version | Change |
|---|---|
| A message of a node to itself began beside its column, and looked like a client's | An arc |
| The arrows of the last step were cut off | One more row |
| `None` replaced by `Some(Tenure { .. committed: None .. })` was shown as an insertion around `None` | One shared token is not a match |
| Wrapped source lines began at the margin | A hanging indent |
| In the tutorial's race, no row showed that both buyers get seat 1 | A row ends with the step's response, or with the fields that it changed |
| "Compare nodes" spelled out 12 names for each value | Ranges, such as `replica#1-12` |
| A crash that ends no frame had an empty source panel | It shows the node's state |

One guess was wrong: that `node#2` in a value needs translating to a column's name. Nodes are numbered across
kinds, so the numbers already agree.
