# The baseline

The first version that was seen to run the release build from start to finish, with every answer
right. It has no reuse and no tuning. Later versions are measured against it:

    cargo xtask build && bench/run.py release tiny chain

`bench/run.py` uses only the stable commands, so `--kiln PATH` measures any commit's binary.
