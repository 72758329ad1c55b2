# Rotating the publisher's key

**Problem.** `sign --key-file NEXT --previous-key-file CURRENT` takes two existing keys, and swapping them retires the new one for good ([O8](bugs/o8-swapped-rotation-keys.md)).
Four checks were added one after another, the last by the files' modification times. With no earlier list, a network file that names the new key, and files of equal age,
the swapped command has the same inputs as a correct one.

**Choice.** `peer-list rotate` creates the new key, so the order follows from which file exists. It signs in memory, saves the key, and only then writes the list.
If that write fails, it removes the key, unless the file may name it. An interruption leaves at worst an unused key file.

The old flags stay, for a key that was generated elsewhere. A network file's `publisher` cannot confirm their order, because that is the value that gets edited.
Only a signature shows that a key was in use. So a first rotation needs a list of the previous key: in `--output`, among the `*.toml` files nearby,
or as the comment that `network-file --peer-list` writes. A nearby list in which the other key is already a publisher refuses it. The check of modification times is gone.

| rejected | why |
|---|---|
| Requiring the last list in `--output` (d455616, undone) | It refused every correct script that writes each list to a new file. Such a script has its earlier list nearby. |
| `minimum_list_version` as the network file's confirmation | It survives an edit of `publisher`. |
| Removing the old flags | They are released. |

**Cost.** A script that rotates before it has signed any list, or that keeps no list and no network file from one, is refused. The error names `rotate`.

## Edits

`--add`, `--remove` and `rotate` sign addresses that the operator has not typed, so the last list must verify first.
Without one they start from the network file, unless a newer list is nearby: a mistyped `--output` would otherwise undo every change since the app's release.
`--peer` still gives a whole list, so it also drops the roles that it does not repeat, and prints each as removed.
