def load_inventory(path):
    with open(path) as file:
        return file.read().split()
