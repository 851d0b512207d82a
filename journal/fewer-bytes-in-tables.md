# Fewer bytes in tables
