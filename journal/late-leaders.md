# A late leader keeps its leases

**Problem.** Under overload, four in five extra attempts were lapsed leases. Late grants took a median of 3 s, of which 2 s were at the leader, and a permit lasts 1.5 s from the request.
