# Keeping the items of a Python batch apart
