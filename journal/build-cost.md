# The cost of a build
