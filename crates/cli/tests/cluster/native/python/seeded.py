"""For neighbours.py."""

import random

random.seed(7)
