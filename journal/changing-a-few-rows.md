# Changing a few rows
